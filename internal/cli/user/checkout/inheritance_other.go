//go:build !linux

package checkout

import (
	"os"

	"causal.example/causal/internal/cli/user/gitindex"
)

// readInheritance follows BSD, where a new file always gets the group of directory. It reads no ACL.
func readInheritance(directory string) inheritance {
	info, err := os.Stat(directory)
	if err != nil {
		return inheritance{}
	}
	return inheritance{groupID: int(gitindex.NewStat(info).GroupID)}
}
