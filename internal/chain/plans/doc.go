// Package plans plans a carry or a merge, and previews the push of unpushed commits. It writes nothing.
package plans
