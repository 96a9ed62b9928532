package filekey

import (
	"slices"
	"testing"
)

func TestGetSidecarOwner(t *testing.T) {
	for key, expected := range map[Key]Key{
		"art/tree.png.meta": "art/tree.png", "art/tree.png.import": "art/tree.png", "tree.gd.uid": "tree.gd",
		"art/trees.meta": "art/trees", "art/.hidden.meta": "art/.hidden",
		"art/tree.png": "", "art/tree.png.xmp": "", "art/tree.uid": "", "art/.meta": "", ".meta": "", "art/.hidden.import": "",
		"tree.png.import.meta": "", "art.png/tree.uid": "",
	} {
		if owner, isSidecar := GetSidecarOwner(key); owner != expected || isSidecar != (expected != "") {
			t.Errorf("GetSidecarOwner(%q) = %q, %v; expected %q", key, owner, isSidecar, expected)
		}
	}
}

func TestEveryMemberListsTheSameGroup(t *testing.T) {
	for _, group := range [][]Key{
		{"art/tree.png", "art/tree.png.meta", "art/tree.png.uid", "art/tree.png.import"},
		{"art/trees", "art/trees.meta"},
		{"tree.png.import.meta"},
	} {
		for _, key := range group {
			if keys := ListGroupKeys(key); !slices.Equal(keys, group) {
				t.Errorf("ListGroupKeys(%q) = %q; expected %q", key, keys, group)
			}
		}
	}
}

func TestGetGroupPathKeepsTheSpelling(t *testing.T) {
	for filePath, expected := range map[string]string{"Art/Tree.PNG.Meta": "Art/Tree.PNG", "Art/Tree.PNG": "Art/Tree.PNG"} {
		if groupPath := GetGroupPath(filePath); groupPath != expected {
			t.Errorf("GetGroupPath(%q) = %q; expected %q", filePath, groupPath, expected)
		}
	}
}
