// Command redirector prints a redirector to the package that its argument names, for scripts/upgrade-fixture.sh.
package main

import (
	"log"
	"os"

	"causal.example/causal/internal/chain/evidence/evidencetest"
)

func main() {
	if _, err := os.Stdout.Write(evidencetest.BuildRedirector(os.Args[1], nil)); err != nil {
		log.Fatal(err)
	}
}
