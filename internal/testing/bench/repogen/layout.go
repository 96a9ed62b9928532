package repogen

import (
	"fmt"
	"math"
	"math/rand/v2"
	"sort"
	"strconv"
	"strings"
)

const (
	// directoryFanout is the number of subdirectories on the two lowest levels.
	directoryFanout = 32
	fileIndexDigits = 9
	// skewExponent sends 16% of the picks to 1% of the candidates.
	skewExponent = 2.5
	// scatterPrime spreads popular ranks over the whole range. It exceeds any file count.
	scatterPrime = 2_654_435_761
)

var assetNamePrefixes = []string{"SM_Prop_", "T_Surface_", "M_Material_", "SK_Character_", "A_Animation_", "S_Sound_"}

// directory is a directory that holds the files with consecutive indexes from firstFile.
type directory struct {
	path       string
	namePrefix string
	extension  string
	firstFile  int
	fileCount  int
}

func (d *directory) appendName(buffer []byte, file int) []byte {
	digits := strconv.Itoa(file)
	buffer = append(buffer, d.namePrefix...)
	for range fileIndexDigits - len(digits) {
		buffer = append(buffer, '0')
	}
	return append(append(buffer, digits...), d.extension...)
}

// Layout maps file indexes to paths. Assets, which are lockable LFS files,
// have the indexes below AssetCount. Text files follow.
type Layout struct {
	AssetCount int
	// directories is in order of file index: hot files, wide, other assets, text.
	directories         []directory
	firstAssetDirectory int
	firstTextDirectory  int
	editableCount       int
	editableStride      int
}

func newLayout(size Size, random *rand.Rand) *Layout {
	layout := &Layout{AssetCount: size.getAssetCount(), editableCount: size.EditableFileCount}
	layout.editableStride = (layout.AssetCount - HotFileCount) / size.EditableFileCount
	fileCount := 0
	addDirectory := func(path, namePrefix, extension string, count int) {
		layout.directories = append(layout.directories, directory{path, namePrefix, extension, fileCount, count})
		fileCount += count
	}
	fillHierarchy := func(root string, namePrefixes []string, extension string, endFile int) {
		for leaf := 0; fileCount < endFile; leaf++ {
			path := fmt.Sprintf("%s/Area%03d/Set%02d/Group%02d", root,
				leaf/(directoryFanout*directoryFanout), leaf/directoryFanout%directoryFanout, leaf%directoryFanout)
			count := min(8+int(random.ExpFloat64()*52), endFile-fileCount)
			addDirectory(path, namePrefixes[random.IntN(len(namePrefixes))], extension, count)
		}
	}
	addDirectory("Content/Maps", "Level_", ".umap", HotFileCount)
	for index := range size.WideDirectoryCount {
		addDirectory(fmt.Sprintf("Content/Library/Wide%03d", index), "Actor_", ".uasset", size.getWideDirectorySize(index))
	}
	layout.firstAssetDirectory = len(layout.directories)
	fillHierarchy("Content", assetNamePrefixes, ".uasset", layout.AssetCount)
	layout.firstTextDirectory = len(layout.directories)
	fillHierarchy("Source", []string{"Module_"}, ".cpp", size.FileCount)
	return layout
}

func (l *Layout) findDirectory(file int) *directory {
	index := sort.Search(len(l.directories), func(index int) bool { return l.directories[index].firstFile > file })
	return &l.directories[index-1]
}

// GetPath returns the path of a file.
func (l *Layout) GetPath(file int) string {
	parent := l.findDirectory(file)
	buffer := append(append(make([]byte, 0, 96), parent.path...), '/')
	return string(parent.appendName(buffer, file))
}

// GetDirectory returns the path of the directory that holds a file.
func (l *Layout) GetDirectory(file int) string { return l.findDirectory(file).path }

// ParsePath is the inverse of GetPath. It reports false for any other path.
func (l *Layout) ParsePath(path string) (int, bool) {
	end := strings.LastIndexByte(path, '.')
	if end < fileIndexDigits {
		return 0, false
	}
	file, err := strconv.Atoi(path[end-fileIndexDigits : end])
	return file, err == nil && file >= 0 && l.GetPath(file) == path
}

// GetEditableCount returns the number of editable files, hot files included.
// History never edits them, and each has an LFS object of its own.
func (l *Layout) GetEditableCount() int { return HotFileCount + l.editableCount }

// GetEditableFile returns the file with a rank below GetEditableCount.
func (l *Layout) GetEditableFile(rank int) int {
	if rank < HotFileCount {
		return rank
	}
	return HotFileCount + (rank-HotFileCount)*l.editableStride
}

// FindEditableRank is the inverse of GetEditableFile. It reports false for any other file.
func (l *Layout) FindEditableRank(file int) (int, bool) {
	if file < HotFileCount {
		return file, true
	}
	offset := file - HotFileCount
	return HotFileCount + offset/l.editableStride, offset%l.editableStride == 0 && offset/l.editableStride < l.editableCount
}

// PickAsset returns an asset that is not hot, from a skewed distribution.
func (l *Layout) PickAsset(random *rand.Rand) int {
	return HotFileCount + PickSkewed(random, l.AssetCount-HotFileCount)
}

// PickSkewed returns an index below count from a power-law distribution whose
// popular indexes are scattered over the range.
func PickSkewed(random *rand.Rand, count int) int {
	rank := uint64(math.Pow(random.Float64(), skewExponent) * float64(count))
	return int((rank + 1) * scatterPrime % uint64(count))
}
