package reference

// isFBX matches both forms. The binary one compresses only arrays of numbers, and its strings are UTF-8.
func isFBX(file asset) bool {
	return hasAnyPrefix(file.getText(), "Kaydara FBX Binary  \x00", "; FBX ")
}
