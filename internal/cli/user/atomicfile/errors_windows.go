package atomicfile

import "golang.org/x/sys/windows"

// errSharingViolation is the error for a file that another process has open.
const errSharingViolation = windows.ERROR_SHARING_VIOLATION
