package refdb

import (
	"context"
	"strings"

	"causal.example/causal/internal/git/gitcli"
	"causal.example/causal/internal/git/oid"
)

// reftableFormat asks Git, with one process per ref and two for HEAD.
type reftableFormat struct {
	git gitcli.Runner
	// files has MERGE_HEAD and FETCH_HEAD, which are files in every format.
	files *filesFormat
}

func (f reftableFormat) read(ctx context.Context, name string) (ref Ref, err error) {
	if name == "MERGE_HEAD" || name == "FETCH_HEAD" {
		return f.files.read(ctx, name)
	}
	ref.Name = name
	if strings.HasPrefix(name, "refs/") {
		// The pattern also matches the refs below name, which exist only if name does not.
		refs, err := f.list(ctx, name)
		if len(refs) == 1 && refs[0].Name == name {
			ref = refs[0]
		}
		return ref, err
	}
	if name == "HEAD" {
		if ref.Target, err = f.git.Read(ctx, "symbolic-ref", "--quiet", name); err != nil && !gitcli.HasExitCode(err, 1) {
			return ref, err
		}
	}
	// Unlike rev-parse, this ignores a branch called name.
	const exitCodeFatal = 128
	output, err := f.git.Read(ctx, "show-ref", "--verify", "--hash", name)
	if gitcli.HasExitCode(err, exitCodeFatal) {
		return ref, nil
	}
	if err == nil {
		ref.ID, err = oid.Parse(output)
	}
	return ref, err
}

func (f reftableFormat) list(ctx context.Context, prefix string) ([]Ref, error) {
	output, err := f.git.Read(ctx, "for-each-ref", "--format=%(objectname) %(refname) %(symref)", prefix)
	if err != nil {
		return nil, err
	}
	var refs []Ref
	for line := range strings.Lines(output) {
		var ref Ref
		idText, names, _ := strings.Cut(strings.TrimSuffix(line, "\n"), " ")
		ref.Name, ref.Target, _ = strings.Cut(names, " ")
		if ref.ID, err = oid.Parse(idText); err != nil {
			return nil, err
		}
		refs = append(refs, ref)
	}
	return refs, nil
}
