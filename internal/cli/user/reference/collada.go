package reference

import "strings"

func isCollada(file asset) bool {
	return file.extension == ".dae" && strings.HasPrefix(file.getText(), "<") && strings.Contains(file.header, "<COLLADA")
}
