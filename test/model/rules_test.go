package model_test

// rule is one way to break an invariant.
type rule struct {
	name string
	// invariant indexes invariantTexts.
	invariant int
}

var invariantTexts = []string{
	"a command or request that the test itself needs succeeds",
	"no edit is lost, unless a user chose that",
	"no asset forks or vanishes through a move with evidence, and no command or advice makes a copy unasked",
	"taking or releasing a lock changes no shared branch",
	"advice makes progress, and every file can be locked again",
	"harmless work is accepted, and nothing is published that the user did not edit, need or choose",
}

var (
	ruleHarness = rule{"harness", 0}

	// ruleEditLost: a shared tip lacks an edit that its history or its previous tip has.
	ruleEditLost = rule{"edit-lost", 1}
	// ruleEditDestroyed: an edit is no longer in any branch's history, stash or working tree.
	ruleEditDestroyed = rule{"edit-destroyed", 1}
	// ruleUndoLost: a shared tip has what a revert or a delete in its history removed.
	ruleUndoLost = rule{"undo-lost", 1}
	// ruleChangeIgnored: a revert or cherry-pick succeeded without changing an asset.
	ruleChangeIgnored = rule{"change-ignored", 1}
	// ruleCorrupt: a shared tip or a working tree has binary content that nobody wrote.
	ruleCorrupt = rule{"corrupt", 1}

	// ruleForked: a shared tip has an asset twice, or two tips of a scope have diverged versions.
	ruleForked = rule{"forked", 2}
	// ruleScopeChanged: a deleted branch's name joined another scope without the push option that chooses one.
	ruleScopeChanged = rule{"scope-changed", 2}
	// ruleVanished: a shared tip lacks an asset, and nobody deleted that version.
	ruleVanished = rule{"vanished", 2}
	// ruleCopiedUnasked: git-causal or its advice left an asset twice in the working tree.
	ruleCopiedUnasked = rule{"copied-unasked", 2}
	// ruleSidecarSeparated: git-causal or its advice separated a file from its sidecar.
	ruleSidecarSeparated = rule{"sidecar-separated", 2}
	// ruleMoveUntold: a lock moved the named file and did not say where to.
	ruleMoveUntold = rule{"move-untold", 2}

	// ruleLockChangedBranch: a lock or unlock command changed a shared branch.
	ruleLockChangedBranch = rule{"lock-changed-branch", 3}

	// ruleNoAdvice: a refusal that the user must overcome prints no command.
	ruleNoAdvice = rule{"no-advice", 4}
	// ruleNoProgress: an advised command changed nothing, or all advice leads back to a refusal.
	ruleNoProgress = rule{"no-progress", 4}
	// ruleCrash: git-causal timed out or failed with an internal error.
	ruleCrash = rule{"crash", 4}
	// ruleStuck: at the end, a working copy cannot submit or nobody can lock a file.
	ruleStuck = rule{"stuck", 4}

	// ruleHarmlessRefused: a lock, merge, submit or push that endangers nothing failed or left out a file.
	ruleHarmlessRefused = rule{"harmless-refused", 5}
	// ruleQuestionUnneeded: a command asked about a branch or a change that was not in doubt, or that it made itself.
	ruleQuestionUnneeded = rule{"question-unneeded", 5}
	// ruleCarriedUnneeded: a lock took a file from another branch that the locked files do not need.
	ruleCarriedUnneeded = rule{"carried-unneeded", 5}
	// rulePublishedUnasked: a submit published a carried file that the user's changes do not need.
	rulePublishedUnasked = rule{"published-unasked", 5}
	// ruleLandedUnchosen: a trunk gained an unlanded edit without its revision, a later edit or a choice.
	ruleLandedUnchosen = rule{"landed-unchosen", 5}
)
