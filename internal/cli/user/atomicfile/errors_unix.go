//go:build unix

package atomicfile

import "syscall"

// errSharingViolation is the error of an SMB mount for a file that another computer has open.
const errSharingViolation = syscall.EBUSY
