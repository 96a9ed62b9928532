# Which commits are in a scope

## Problem

A push asks three questions about a commit. Was it accepted before, so that it is not checked again? Is it in this
scope, or does it bring in another scope's content? Which scope should a branch that forks from it join? "In a scope"
means that a branch of the scope ever had the commit, so deleting a branch must not change the answer.

## Options

| Option | Query | New scope | Verdict |
|---|---|---|---|
| Reachability from the scope's branches | An ancestry test per branch, and per tip that was ever abandoned | Free | Not built: it grows with the branch count |
| A record per commit and scope | One read | A record per commit of the history | Measured below |
| Records, plus the scope's base | One read, then one ancestry test | One record | Chosen |

The base is the trunk's tip when the scope was created, and all its ancestors are members. A commit is accepted if it is
in any scope, so there is no separate record for that.

## Measurements

Wall time of `git push` to a three-replica cluster with a history of 100,000 empty commits, three runs on a busy 32-core
machine. Fast-forwarding an existing scope over that history writes a record per commit, which is what every new scope
would cost without a base.

| Push | Seconds |
|---|---|
| New scope at the tip | 0.04, 0.05, 0.05 |
| Existing scope fast-forwarded to the tip | 4.95, 4.63, 4.69 |
| 20 one-commit pushes, 3 scopes | 1.33, 0.79, 1.53 |
| 20 one-commit pushes, 203 scopes | 1.28, 1.34, 1.47 |

The test for acceptance visits every scope for each new commit. We expected that to show at 203 scopes; it is within
this machine's noise.

## Choosing a scope needs the present

"Ever had" is wrong for one question. Suppose a branch in `default` merges a release commit and is then deleted. That
commit is in both scopes forever, and every later hotfix branch from it would join `default` and take locks there. So
when a fork point is in several scopes, those that still have it on a branch win. The trunk is tested first, so a fork
from `main` never lists branches. A fork point that only a deleted branch had keeps its scope, which lets that branch be
restored.

## The first push

Attributes come from `main`, and a scope's first branch is its trunk. Letting any first branch create `default` would
leave `main` an ordinary branch that accepts forced updates. We refuse that push and name the command that pushes `main`.
