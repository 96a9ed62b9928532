package api

import (
	"bytes"
	"encoding/json"
	"reflect"
	"strings"
)

// MarshalJSON is json.Marshal with EncodePath applied to each struct field whose name ends in Path or Paths.
func MarshalJSON(value any) ([]byte, error) { return MarshalWith(json.Marshal, value) }

// MarshalWith is MarshalJSON for another encoder of package json.
func MarshalWith(marshal func(any) ([]byte, error), value any) ([]byte, error) {
	encoded, err := marshal(value)
	// The encoder writes this escape for each byte that is not UTF-8.
	if err != nil || !bytes.Contains(encoded, []byte(`\ufffd`)) {
		return encoded, err
	}
	return marshal(convertPaths(reflect.ValueOf(value), false, EncodePath).Interface())
}

// UnmarshalJSON is the inverse of MarshalJSON.
func UnmarshalJSON(encoded []byte, output any) error {
	// An encoded path starts with a quotation mark.
	if err := json.Unmarshal(encoded, output); err != nil || !bytes.Contains(encoded, []byte(`"\"`)) {
		return err
	}
	target := reflect.ValueOf(output).Elem()
	target.Set(convertPaths(target, false, DecodePath))
	return nil
}

// convertPaths returns a copy of value with convert applied to its paths. isPath reports that value is in a field of paths.
func convertPaths(value reflect.Value, isPath bool, convert func(string) string) reflect.Value {
	if value.IsZero() {
		return value
	}
	result := reflect.New(value.Type()).Elem()
	result.Set(value)
	switch value.Kind() {
	case reflect.String:
		if isPath {
			result.SetString(convert(value.String()))
		}
	case reflect.Interface:
		result.Set(convertPaths(value.Elem(), isPath, convert))
	case reflect.Pointer:
		result.Set(reflect.New(value.Type().Elem()))
		result.Elem().Set(convertPaths(value.Elem(), isPath, convert))
	case reflect.Slice:
		result.Set(reflect.MakeSlice(value.Type(), value.Len(), value.Len()))
		for index := range value.Len() {
			result.Index(index).Set(convertPaths(value.Index(index), isPath, convert))
		}
	case reflect.Map:
		result.Set(reflect.MakeMap(value.Type()))
		for key, element := range value.Seq2() {
			result.SetMapIndex(key, convertPaths(element, isPath, convert))
		}
	case reflect.Struct:
		for field, element := range result.Fields() {
			if element.CanSet() {
				element.Set(convertPaths(element, strings.HasSuffix(strings.TrimSuffix(field.Name, "s"), "Path"), convert))
			}
		}
	default:
	}
	return result
}
