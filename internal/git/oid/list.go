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

// ParseEach applies Parse to each of texts, and stops at the first error.
func ParseEach(texts []string) (ids []ID, err error) {
	ids = make([]ID, len(texts))
	for index, text := range texts {
		if ids[index], err = Parse(text); err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// FormatEach is the inverse of ParseEach.
func FormatEach(ids []ID) []string {
	texts := make([]string, len(ids))
	for index, id := range ids {
		texts[index] = id.String()
	}
	return texts
}
