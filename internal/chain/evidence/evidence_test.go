package evidence_test

import (
	"encoding/binary"
	"math"
	"runtime"
	"testing"

	"causal.example/causal/internal/chain/evidence"
	"causal.example/causal/internal/chain/evidence/evidencetest"
)

func TestRedirectorNamesItsTarget(t *testing.T) {
	for _, expected := range []string{"/Game/Props/Crate", "/Weather/Nuées/雲"} {
		target, ok := evidence.ParseRedirector(evidencetest.BuildRedirector(expected, []byte("payload")))
		if !ok || target != expected {
			t.Errorf("ParseRedirector = %q, %v; expected %q", target, ok, expected)
		}
	}
}

func TestOtherContentIsNoRedirector(t *testing.T) {
	redirector := evidencetest.BuildRedirector("/Game/Crate", nil)
	contents := [][]byte{
		evidencetest.BuildAsset([]string{"ObjectRedirector", "/Game/Crate"}, nil),
		[]byte("m_Name: LaserRedirector\nObjectRedirector /Game/Crate"),
		evidencetest.BuildRedirector("/Game/Crate", make([]byte, evidence.MaxRedirectorSize)),
	}
	for length := range redirector {
		contents = append(contents, redirector[:length])
	}
	for _, content := range contents {
		if target, ok := evidence.ParseRedirector(content); ok {
			t.Errorf("ParseRedirector(%.80q) = %q, expected no redirector", content, target)
		}
	}
}

func TestPackageNameMapsToPath(t *testing.T) {
	for _, test := range []struct {
		target, source, candidate string
		expected                  bool
	}{
		{"/Game/Props/Crate", "Content/Box.uasset", "Content/Props/Crate.uasset", true},
		{"/Game/props/CAFÉ", "content/Box.umap", "CONTENT/Props/Cafe\u0301.UMAP", true},
		{"/Game/Content/Crate", "A/Content/Box.uasset", "A/Content/Content/Crate.uasset", true},
		{"/Game/Crate", "A/Plugins/Sea/Content/Crate.uasset", "A/Content/Crate.uasset", true},
		{"/Sea/Crate", "Content/Crate.uasset", "Plugins/World/Sea/Content/Crate.uasset", true},
		{"/Sea/Crate", "Content/Crate.uasset", "Plugins/sea-plugin/Content/Crate.uasset", true},
		{"/Sea/Crate", "Content/Box.uasset", "Content/Crate.uasset", true},
		{"/Engine/Crate", "A/Content/Box.uasset", "Engine/Content/Crate.uasset", true},
		{"/Game/Props/Crate", "Box.uasset", "Props/Crate.uasset", true},
		{"/Game/Crate", "A/Content/Box.uasset", "B/Content/Crate.uasset", false},
		{"/Game/Crate", "Content/Box.uasset", "Plugins/Sea/Content/Crate.uasset", false},
		{"/Game/Crate", "Content/Box.uasset", "Content/Props/Crate.uasset", false},
		{"/Game/Crate", "Content/Box.uasset", "Content/Crate.png", false},
		{"/Sea/Crate", "Content/Crate.uasset", "Content/Crate.uasset", false},
		{"/Sea/Crate", "A/Content/Box.uasset", "B/Plugins/Sea/Content/Crate.uasset", false},
		{"", "Content/Box.uasset", "Content/.uasset", false},
	} {
		if actual := evidence.NamesPath(test.target, test.source, test.candidate); actual != test.expected {
			t.Errorf("NamesPath(%q, %q, %q) = %v", test.target, test.source, test.candidate, actual)
		}
		if test.expected && evidence.GetPackageKey(test.target) != evidence.GetPathKey(test.candidate) {
			t.Errorf("the keys of %q and %q differ", test.target, test.candidate)
		}
	}
}

func TestSidecarHasItsOwnGUID(t *testing.T) {
	for sidecar, expected := range map[string]string{
		"fileFormatVersion: 2\nguid: 0123abcd\nfolderAsset: yes\n": "0123abcd",
		"\ufeffguid: 0123ABCD\r\nuserData: \r\n":                   "0123abcd",
		"texture:\n  guid: ffff\nguid: 0123":                       "0123",
		"script: {fileID: 1, guid: ffff}\n":                        "",
		"guid:\nuserData\n":                                        "",
		"uid://c4x7\n":                                             "uid://c4x7",
		"[remap]\r\nuid=\"uid://c4x7\"\r\n":                        "uid://c4x7",
	} {
		if guid, ok := evidence.ParseGUID([]byte(sidecar)); guid != expected || ok != (expected != "") {
			t.Errorf("ParseGUID(%q) = %q, %v; expected %q", sidecar, guid, ok, expected)
		}
	}
}

func FuzzParseRedirector(f *testing.F) {
	f.Add(evidencetest.BuildRedirector("/Game/Props/Crate", nil))
	f.Add(evidencetest.BuildAsset([]string{"ObjectRedirector", "雲"}, nil))
	f.Fuzz(func(t *testing.T, content []byte) {
		target, ok := evidence.ParseRedirector(content)
		if ok != (target != "") || len(target) > 2*len(content) {
			t.Errorf("ParseRedirector = %q, %v for %d bytes", target, ok, len(content))
		}
	})
}

func TestCountsAndLengthsCannotCauseLargeAllocations(t *testing.T) {
	const maxAllocatedBytes = 64 * evidence.MaxRedirectorSize
	redirector := evidencetest.BuildRedirector("/Game/Crate", nil)
	for offset := range redirector {
		for _, value := range []uint32{math.MaxInt32, math.MaxInt32 + 1} {
			content := make([]byte, evidence.MaxRedirectorSize)
			copy(content, redirector)
			binary.LittleEndian.PutUint32(content[offset:], value)
			var before, after runtime.MemStats
			runtime.ReadMemStats(&before)
			evidence.ParseRedirector(content)
			runtime.ReadMemStats(&after)
			if allocated := after.TotalAlloc - before.TotalAlloc; allocated > maxAllocatedBytes {
				t.Errorf("the value %#x at offset %d caused %d bytes of allocations", value, offset, allocated)
			}
		}
	}
}
