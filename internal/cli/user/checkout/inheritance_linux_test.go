package checkout

import (
	"encoding/binary"
	"errors"
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"causal.example/causal/internal/cli/user/gitindex"
	"causal.example/causal/internal/cli/user/gitrepo"
	"causal.example/causal/internal/testing/gittest"
)

// encodeACL returns the extended attribute of an ACL that gives the owner, the group and the group groupID all permissions.
func encodeACL(groupID uint32) []byte {
	const version, owner, owningGroup, namedGroup, mask, others = 2, 0x01, 0x04, 0x08, 0x10, 0x20
	value := binary.LittleEndian.AppendUint32(nil, version)
	for _, entry := range [][3]uint32{
		{owner, 7, math.MaxUint32}, {owningGroup, 7, math.MaxUint32}, {namedGroup, 7, groupID}, {mask, 7, math.MaxUint32}, {others, 0, math.MaxUint32},
	} {
		value = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(value, entry[0]|entry[1]<<16), entry[2])
	}
	return value
}

// readPermissions returns the mode, group and ACL of the file at path.
func readPermissions(t *testing.T, path string) []any {
	info, err := os.Stat(path)
	require.NoError(t, err)
	acl := make([]byte, 256)
	_, _ = unix.Getxattr(path, "system.posix_acl_access", acl) // A file without an ACL leaves it zero.
	return []any{info.Mode(), gitindex.NewStat(info).GroupID, acl}
}

func TestUpdatedFileInheritsFromItsOwnDirectory(t *testing.T) {
	const otherGroupID = 4242
	for name, configure := range map[string]func(directory string) error{
		"default ACL": func(directory string) error {
			return unix.Setxattr(directory, "system.posix_acl_default", encodeACL(otherGroupID), 0)
		},
		"setgid": func(directory string) error {
			return errors.Join(os.Chown(directory, -1, otherGroupID), os.Chmod(directory, 0o775|os.ModeSetgid))
		},
	} {
		for _, directory := range []string{"Maps", ".git"} {
			t.Run(name+" of "+directory, func(t *testing.T) {
				git := gittest.Init(t)
				git.WriteFile("Maps/Harbor.umap", "v0")
				oldCommit := git.CommitAll()
				git.WriteFile("Maps/Harbor.umap", "v1")
				git.CommitAll()
				if err := configure(git.GetPath(directory)); slices.ContainsFunc([]error{unix.ENOTSUP, unix.EPERM}, func(target error) bool { return errors.Is(err, target) }) {
					t.Skip("this user or file system cannot configure the directory:", err)
				} else {
					require.NoError(t, err)
				}
				repo, err := gitrepo.Open(t.Context(), git.GetPath(""))
				require.NoError(t, err)

				require.NoError(t, MoveBranch(t.Context(), repo, oldCommit))

				require.Empty(t, git.Run("status", "--porcelain"))
				referencePath := filepath.Join(repo.Root, "Maps", "Reference")
				require.NoError(t, os.WriteFile(referencePath, nil, 0o666))
				require.Equal(t, readPermissions(t, referencePath), readPermissions(t, git.GetPath("Maps/Harbor.umap")))
			})
		}
	}
}
