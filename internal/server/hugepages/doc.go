// Package hugepages asks the kernel to back the Go heap with transparent huge pages.
//
// Lookups in large indexes miss the TLB at nearly every step, which is slowest
// in a virtual machine. Many distributions give huge pages only to address
// ranges that ask for them, and the Go runtime does not ask.
package hugepages
