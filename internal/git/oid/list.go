package oid

import "strings"

// ParseAll decodes the ids in text, which white space separates.
func ParseAll(text string) ([]ID, error) {
	var ids []ID
	for field := range strings.FieldsSeq(text) {
		id, err := Parse(field)
		if err != nil {
			return nil, err
		}
		ids = append(ids, id)
	}
	return ids, nil
}
