package reference

import (
	"bytes"
	"compress/gzip"
	"compress/zlib"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/klauspost/compress/zstd"
	"github.com/stretchr/testify/require"

	"causal.example/causal/internal/chain/evidence/evidencetest"
)

const (
	textGUID   = "0123456789abcdef1032547698badcfe"
	binaryGUID = "\x10\x32\x54\x76\x98\xba\xdc\xfe\x01\x23\x45\x67\x89\xab\xcd\xef"
	// textUID is the largest uid, according to Godot's resource_uid.cpp.
	textUID   = "uid://d4n4ub6itg400"
	binaryUID = "\xff\xff\xff\xff\xff\xff\xff\x7f"
	unityYAML = "%YAML 1.1\n%TAG !u! tag:unity3d.com,2011:\n"
)

type searchTest struct {
	path, content string
	expected      Result
}

func newComplete(paths ...string) Result   { return Result{Paths: paths, IsComplete: true} }
func newIncomplete(paths ...string) Result { return Result{Paths: paths} }

func runSearchTests(t *testing.T, targets []Target, tests []searchTest) {
	t.Helper()
	index := NewIndex(targets)
	for _, test := range tests {
		actual, err := index.Search(test.path, strings.NewReader(test.content))
		require.NoError(t, err)
		require.Equal(t, test.expected, actual, "%s: %.300q", test.path, test.content)
		// No truncation may cause a panic or an error.
		for length := range min(len(test.content), 600) {
			_, err := index.Search(test.path, strings.NewReader(test.content[:length]))
			require.NoError(t, err)
		}
	}
}

func buildPackage(names ...string) string { return string(evidencetest.BuildAsset(names, nil)) }

func encodeIntegers(order binary.AppendByteOrder, values ...int) string {
	var encoded []byte
	for _, value := range values {
		encoded = order.AppendUint32(encoded, uint32(value))
	}
	return string(encoded)
}

func compressText(newWriter func(io.Writer) io.WriteCloser, text string) string {
	var compressed bytes.Buffer
	writer := newWriter(&compressed)
	_, _ = io.WriteString(writer, text)
	_ = writer.Close()
	return compressed.String()
}

func newGzipWriter(output io.Writer) io.WriteCloser { return gzip.NewWriter(output) }
func newZlibWriter(output io.Writer) io.WriteCloser { return zlib.NewWriter(output) }

func newZstdWriter(output io.Writer) io.WriteCloser {
	writer, _ := zstd.NewWriter(output, zstd.WithWindowSize(zstd.MinWindowSize), zstd.WithEncoderConcurrency(1))
	return writer
}

func TestUnknownFormatIsSearchedForWholeNamesAndGUIDs(t *testing.T) {
	const lamp, short, numbered, wide = "Props/Lamp.uasset", "Art/n.png", "Props/Rock_2.uasset", "Props/Château.uasset"
	runSearchTests(t, []Target{{Path: lamp}, {short, []string{textGUID}}, {Path: numbered}, {Path: wide}}, []searchTest{
		{"a.bin", "", newComplete()},
		{"a.bin", "lamp", newIncomplete(lamp)},
		{"a.bin", "Lamps Clamp Lamp_1 n Rock", newIncomplete()},
		{"a.bin", "n.png and LAMP", newIncomplete(short, lamp)},
		{"a.bin", "{guid: " + textGUID + ", type: 3}", newIncomplete(short)},
		{"a.bin", "f" + textGUID, newIncomplete()},
		{"a.bin", "x" + binaryGUID + "x", newIncomplete(short)},
		{"a.bin", buildPackage("/Game/Art/n"), newIncomplete(short)},
		{"a.bin", buildPackage("/Game/Props/Rock"), newIncomplete(numbered)},
		{"a.bin", buildPackage("/Game/Props/Rock_A"), newIncomplete()},
		{"a.bin", buildPackage("/Game/Props/Château"), newIncomplete(wide)},
		{lamp, "lamp", newIncomplete()},
	})
}

func TestUnrealPackageRefersToPackagesAndExternalDirectories(t *testing.T) {
	const (
		door, harbor   = "Game/Content/Door.uasset", "Game/Content/Maps/Harbor.umap"
		lamp, namesake = "Game/Content/Props/Lamp.uasset", "Game/Content/Old/Lamp.uasset"
		rock, rock2    = "Game/Content/Props/Rock.uasset", "Game/Content/Props/Rock_2.uasset"
		wide, plugin   = "Game/Content/Props/Château.uasset", "Game/Plugins/Sea/Content/Wave.uasset"
		actor          = "Game/Content/__ExternalActors__/Maps/Harbor/0/AB/K0.uasset"
		object         = "Game/Content/__ExternalObjects__/Maps/Harbor/1F/CD/K1.uasset"
		nestedActor    = "Game/Content/__ExternalActors__/Maps/Harbor/Pier/0/AB/K2.uasset"
	)
	var targets []Target
	for _, path := range []string{lamp, namesake, rock, rock2, wide, plugin, actor, object, nestedActor} {
		targets = append(targets, Target{Path: path})
	}
	valid := buildPackage("/Game/Props/Lamp")
	runSearchTests(t, targets, []searchTest{
		{door, valid, newComplete(lamp)},
		{door, buildPackage("Lamp", "/Game/Props/Lamps"), newComplete()},
		{door, buildPackage("/Game/Props/Château.Château", "/Sea/Wave"), newComplete(wide, plugin)},
		{door, string(evidencetest.BuildRedirector("/Game/Props/Rock", nil)), newComplete(rock)},
		{door, string(evidencetest.BuildSoftReferrer("/Game/Props/Rock", 2)), newComplete(rock2)},
		{door, buildPackage() + "\x00Mesh'/Game/Props/Lamp.Lamp'\x00", newComplete(lamp)},
		{rock2, buildPackage("/Game/Props/Rock"), newComplete()},
		{harbor, buildPackage(), newComplete(actor, object)},
		{harbor, "no package", newIncomplete(actor, object)},
		{door, valid[:strings.Index(valid, "Props/Lamp")+20], newIncomplete(namesake, lamp)},
	})
	runSearchTests(t, []Target{{Path: "Props/Lamp.uasset"}}, []searchTest{
		{"Door.uasset", buildPackage("/Game/Pack/Props/Lamp"), newComplete("Props/Lamp.uasset")},
	})
}

func TestUnityAssetRefersByGUID(t *testing.T) {
	const lightmap = "Assets/Lightmap.exr"
	body := strings.Repeat("\x00", 40) + binaryGUID + "Lamp"
	oldBinary := encodeIntegers(binary.BigEndian, 8, 20+len(body), 17, 32, 0) + body
	newBinary := encodeIntegers(binary.BigEndian, 0, 0, 22, 0, 0, 8, 0, 48+len(body), 0, 64, 0, 0) + body
	runSearchTests(t, []Target{{lightmap, []string{textGUID}}, {Path: "Assets/Lamp.prefab"}}, []searchTest{
		{"Dock.unity", "\ufeff" + unityYAML + "m_Name: Lamp\nm_Lightmap: {guid: " + textGUID + "}", newComplete(lightmap)},
		{"Dock.fbx.meta", "fileFormatVersion: 2\nsecond: {guid: " + textGUID + "}", newComplete(lightmap)},
		{"Sea.shadergraph", `{"m_Texture": "{\"guid\":\"` + textGUID + `\"}"}`, newComplete(lightmap)},
		{"LightingData.asset", oldBinary, newComplete(lightmap)},
		{"LightingData.asset", newBinary, newComplete(lightmap)},
		{"LightingData.asset", newBinary[:len(newBinary)-1], newIncomplete(lightmap)},
	})
}

func encodeGodotString(text string) string {
	return encodeIntegers(binary.LittleEndian, len(text)+1) + text + "\x00"
}

func buildGodotResource(uid, body string) string {
	return encodeIntegers(binary.LittleEndian, 0, 0, 4, 3, 6) + encodeGodotString("Resource") +
		encodeIntegers(binary.LittleEndian, 0, 0, 3) + uid + body
}

func compressGodotResource(mode int, newWriter func(io.Writer) io.WriteCloser, content string) string {
	const blockSize = 32
	header, blocks := "RSCC"+encodeIntegers(binary.LittleEndian, mode, blockSize, len(content)), ""
	for start := 0; start <= len(content); start += blockSize {
		block := compressText(newWriter, content[start:min(start+blockSize, len(content))])
		header, blocks = header+encodeIntegers(binary.LittleEndian, len(block)), blocks+block
	}
	return header + blocks + "RSCC"
}

func TestGodotResourceRefersByPathAndUID(t *testing.T) {
	const scene, rust, namesake, sound = "game/doors/door.tscn", "game/art/rüst 2.png", "game/old/rüst 2.png", "game/creak.ogg"
	const header = "[gd_scene format=3]\n"
	resource := buildGodotResource(strings.Repeat("\x01", 8), encodeGodotString("res://art/rüst 2.png")+binaryUID)
	compressed := compressGodotResource(godotModeZstd, newZstdWriter, resource)
	runSearchTests(t, []Target{{Path: rust}, {Path: namesake}, {sound, []string{textUID}}}, []searchTest{
		{scene, header + `[node name="creak"]`, newComplete()},
		{scene, header + `[ext_resource path="res://art/rüst 2.png"]`, newComplete(rust)},
		{scene, header + "[ext_resource path=\"../art/ru\u0308st 2.png\"]", newComplete(rust)},
		{scene, header + `[ext_resource uid="` + textUID + `" path="res://moved.ogg"]`, newComplete(sound)},
		{scene, header + `source = "preload(\"res://creak.ogg\"); load('res://art/rüst 2.png')"`, newComplete(rust, sound)},
		{scene, header + strings.Repeat("0.5, ", 100_000) + `"res://creak.ogg::1"`, newComplete(sound)},
		{"game/door.glb.import", "[remap]\n" + `"path": "res://creak.ogg"`, newComplete(sound)},
		{"game/door.scn", "RSRC" + resource, newComplete(rust, sound)},
		{"game/door.scn", compressed, newComplete(rust, sound)},
		{"game/door.scn", compressGodotResource(godotModeDeflate, newZlibWriter, resource), newComplete(rust, sound)},
		{"game/door.scn", compressGodotResource(godotModeGzip, newGzipWriter, resource), newComplete(rust, sound)},
		{"game/door.scn", compressGodotResource(0, newGzipWriter, resource), newIncomplete()},
		{"game/door.scn", compressed[:28], newIncomplete()},
	})
}

func TestGodotResourceHasItsOwnUID(t *testing.T) {
	resource := buildGodotResource(binaryUID, "")
	for content, expected := range map[string]string{
		`[gd_scene load_steps=2 format=3 uid="` + textUID + `"]`: textUID,
		"[gd_scene format=2]\n" + `[ext_resource uid="uid://b"]`: "",
		"RSRC" + resource:                                             textUID,
		"RSRC" + resource[:len(resource)-1]:                           "",
		"RSRC" + buildGodotResource(strings.Repeat("\xff", 8), ""):    "",
		compressGodotResource(godotModeZstd, newZstdWriter, resource): textUID,
	} {
		require.Equal(t, expected, ReadEmbeddedUID(strings.NewReader(content)), "%q", content)
	}
}

func TestModelRefersToTextures(t *testing.T) {
	const rust, paint = "Art/rust.png", "Art/old paint.jpg"
	const blend, fbx = "BLENDER-v405 Door //..\\rust.png\x00", "Kaydara FBX Binary  \x00"
	const gltf = `{"asset": {"version": "2.0"}, "nodes": [{"name": "rust"}], "images": [{"uri": "../Art/old%20paint.jpg"}]}`
	targets := []Target{{Path: rust}, {Path: paint}, {Path: "Door.prefab"}}
	compressed := compressText(newGzipWriter, blend)
	runSearchTests(t, targets, []searchTest{
		{"a.fbx", fbx + "Door.001\x00old paint.001\x00C:\\Textures\\Rust.tgaS", newComplete(rust)},
		{"a.fbx", "; FBX 7.4.0\n" + `FileName: "old paint.jpg", "crust.png"`, newComplete(paint)},
		{"a.dae", `<?xml?><COLLADA><init_from>../old%20paint.jpg</init_from>`, newComplete(paint)},
		{"a.mtl", "newmtl Door\nmap_Kd rust.png", newComplete(rust)},
		{"a.obj", "\x64\x86\x00\nv rust", newIncomplete(rust)},
		{"Models/a.gltf", gltf, newComplete(paint)},
		{"Models/a.glb", glbSignature + "sizesizeJSON" + gltf + "\x00BIN", newComplete(paint)},
		{"Models/a.gltf", gltf[:60], newIncomplete(rust)},
		{"a.blend", blend, newComplete(rust)},
		{"a.blend", "BLENDER rust.tga", newComplete()},
		{"a.blend", compressed, newComplete(rust)},
		{"a.blend", compressText(newZstdWriter, blend), newComplete(rust)},
		{"a.blend", compressed[:len(compressed)-4], newIncomplete(rust)},
		{"a.blend", compressText(newGzipWriter, "not Blender: rust"), newIncomplete(rust)},
	})
	runSearchTests(t, append(targets, Target{Path: "Art/wall.1002.png"}), []searchTest{{"a.blend", blend, newIncomplete(rust)}})
}

func TestModelNamesATextureInAnySpellingOrIsIncomplete(t *testing.T) {
	const ampersand, copied, accented, percent = "R&D.png", "old paint(1).png", "béton 2.png", "a%20b.png"
	runSearchTests(t, []Target{{Path: ampersand}, {Path: copied}, {Path: accented}, {Path: percent}}, []searchTest{
		{"a.dae", "<COLLADA>R&amp;D.png<a>old%20paint(1).png<a>béton%202.png", newComplete(ampersand, accented, copied)},
		{"a.dae", "<COLLADA>R%26D.png<a>b&#233;ton 2.png<a>100% &", newComplete(ampersand, accented)},
		{"a.dae", "<COLLADA>b%c3%a9ton%202.png<a>a%20b.png", newComplete(percent, accented)},
		{"a.dae", "<COLLADA>a%2520b.png", newComplete(percent)},
		{"a.dae", "<COLLADA>" + strings.Repeat("R&amp;E.png ", 3*headerSize) + "R&amp;D.png", newComplete(ampersand)},
		{"a.dae", "<COLLADA>b%E9ton%202.png", newIncomplete()},
		{"a.mtl", "newmtl a\nmap_Kd béton 2.png", newComplete(accented)},
		{"a.mtl", "newmtl a\nmap_Kd b\xe9ton 2.png", newIncomplete()},
	})
	runSearchTests(t, []Target{{Path: ampersand}}, []searchTest{{"a.mtl", "newmtl \xe9\nmap_Kd R&D.png", newComplete(ampersand)}})
}

func TestModelThatNamesOneImageOfASeriesIsIncomplete(t *testing.T) {
	const firstFrame, secondFrame, tile = "fire_01.png", "fire_02.png", "wall.1002.png"
	runSearchTests(t, []Target{{Path: firstFrame}, {Path: secondFrame}}, []searchTest{
		{"a.blend", "BLENDER //fire_01.png", newIncomplete(firstFrame)},
		{"a.blend", "BLENDER //fire_01.png //fire_02.png", newComplete(firstFrame, secondFrame)},
		{"a.blend", "BLENDER //smoke_01.png", newComplete()},
		{"a.fbx", "; FBX fire_01.png", newComplete(firstFrame)},
	})
	runSearchTests(t, []Target{{Path: "Fire/2.png"}}, []searchTest{{"a.blend", "BLENDER //Fire/1.png", newIncomplete()}})
	runSearchTests(t, []Target{{Path: tile}}, []searchTest{
		{"a.fbx", "; FBX wall.<UDIM>.png", newIncomplete()},
		{"a.mtl", "newmtl a\nmap_Kd wall.1001.png", newIncomplete()},
		{"a.fbx", "; FBX floor.1001.png", newComplete()},
	})
}

func TestUnrealPackageWithAnOverlongNameIsOfUnknownFormat(t *testing.T) {
	runSearchTests(t, nil, []searchTest{{"a.uasset", buildPackage("/Game/" + strings.Repeat("a", 5000)), newIncomplete()}})
}

func TestMediaRefersToNothing(t *testing.T) {
	const lamp = "Lamp.uasset"
	runSearchTests(t, []Target{{Path: lamp}}, []searchTest{
		{"a.PNG", "\x89PNG\r\n\x1a\n Lamp", newComplete()},
		{"a.jpg", "\xff\xd8\xff\xe0 Lamp", newComplete()},
		{"a.tga", "\x00\x00\x0a Lamp", newComplete()},
		{"a.wav", "RIFF\n\xff\x00\x00WAVE Lamp", newComplete()},
		{"a.mp4", "\x00\x00\x00\x18ftyp Lamp", newComplete()},
		{"a.ttf", "\x00\x01\x00\x00 Lamp", newComplete()},
		{"a.png", "no image: Lamp", newIncomplete(lamp)},
		{"a.project", "II*\x00 Lamp", newIncomplete(lamp)},
	})
}

func TestReadErrorIsNoResult(t *testing.T) {
	failure := errors.New("the disk failed")
	for _, start := range []string{"text", unityYAML, "RSRC", "BLENDER", "Kaydara FBX Binary  \x00"} {
		content := io.MultiReader(strings.NewReader(start+strings.Repeat(" ", 2*headerSize)), iotest.ErrReader(failure))
		_, err := NewIndex(nil).Search("a.blend", content)
		require.ErrorIs(t, err, failure, "%q", start)
	}
}

func TestContentBeyondTheSizeLimitIsAnError(t *testing.T) {
	reader := &boundedReader{source: strings.NewReader("text"), readCount: maxSearchedSize}
	_, err := io.ReadAll(iotest.OneByteReader(reader))
	require.ErrorIs(t, err, errTooLarge)
}

func TestChunkBoundaryNeitherHidesNorSplitsAWord(t *testing.T) {
	index := NewIndex([]Target{{"Lamp.png", []string{textGUID}}})
	for offset := chunkSize + 16; offset < chunkSize+56; offset++ {
		for word, expectedCount := range map[string]int{"Lamp": 1, "Clamp": 0, "Lamps": 0, binaryGUID: 1} {
			for _, start := range []int{offset, offset - 40} {
				actual, err := index.Search("a.bin", strings.NewReader(strings.Repeat(" ", start)+word+strings.Repeat(" ", 60)))
				require.NoError(t, err)
				require.Len(t, actual.Paths, expectedCount, "%q at %d", word, start)
			}
		}
	}
}

func BenchmarkSearchOfUnknownFormat(b *testing.B) {
	random := rand.NewChaCha8([32]byte{})
	var targets []Target
	for number := range 50_000 {
		guid := fmt.Sprintf("%016x%016x", random.Uint64(), random.Uint64())
		targets = append(targets, Target{fmt.Sprintf("Props/SM_Asset%d.uasset", number), []string{guid}})
	}
	index, content := NewIndex(targets), make([]byte, 64<<20)
	_, _ = random.Read(content)
	b.SetBytes(int64(len(content)))
	for b.Loop() {
		result, err := index.Search("a.bin", bytes.NewReader(content))
		require.NoError(b, err)
		require.Empty(b, result.Paths)
	}
}
