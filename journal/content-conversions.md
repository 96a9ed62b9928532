# Content survives Git's conversions and the LFS settings

## Problem

Seven scripts showed a wrong result or a dead end under ordinary attributes and settings. A terrain of 1,516 bytes under `*.asset eol=lf`
was published with 1,514. A raw blob at an LFS path was accepted, and the next user's submit of a text file was then refused, because Git
showed that asset as modified. `download` counted a placeholder as replaced without reading it.

## Decisions

| Question | Decision | Rejected |
|---|---|---|
| Would Git corrupt this file? | A pure function of `git check-attr` and the working file's bytes. A test compares it with Git for 20 attribute lines and 4 contents | Comparing hashes with and without filters. It misses the checkout: `text` leaves a lone LF alone when staging, and writes CRLF on Windows. Storing the exact bytes silently has the same fault |
| Which commits must have pointers? | Only the tips of the pushed branches, each by its own attributes | Every commit. The cure would be a rewrite of history |
| Which blobs? | Those that the repository lacks | All. A carry, a revert or a move of an imported file would be refused |
| Which matcher? | A second dialect that is case-sensitive and tolerates no mistake | The lenient matcher of `lockable`. It would refuse `Wall.TGA` from Linux, where the cure cannot apply the filter |
| Existing history | An import and the first push are exempt | |
| Is a file that Git calls modified an edit? | Compare it with its blob in process. Ask Git only if just carriage returns differ | Hashing every modified file with its filter, which would clean each edited asset once more per command |
| A transfer agent | Turn it off for this server | Refusing. The server needs every object whatever the agent does |
| `git lfs prune` after setup | Documented beside `git causal prune` | Removing the verification that stops it, which is what keeps unpushed objects. Its failure in a partial clone is inside Git LFS 3.3 |

## Wrong guesses

- `git add --renormalize` alone does not cure a non-canonical pointer, because the clean filter passes any pointer through. The cure runs `git lfs checkout` first.
- That checkout then looked like a save over a placeholder, since the file's canonical pointer differs from the committed one.
- Skipping the size check was not enough for `lfs.extension`. A file from before the extension cleans to another pointer, so it looked edited.
  A copied placeholder would have got the encoded object, and a save over a longer pointer was not tracked.

## Limits

- The server accepts a blob that it already has at a new LFS path, and an attribute that is added over existing files. Stock Git then shows those files as modified; `git causal` does not.
- Only `submit` refuses a corruption. `status` does not predict it, and the server cannot see one that a stock push brings.
- If the user removes `ident` or an encoding after a commit and skips the printed `git add --renormalize`, the converted blob is submitted. Converted line ends are noticed.
- The cost of the new checks was not measured. A submit of a binary file runs `git check-attr` once more, and reads its unpushed commits and staged versions.

## Tests

| Row | Tests |
|---|---|
| N2 | `TestSubmitRefusesToConvertABinaryFileAndItsCureKeepsEveryByte`, `TestRescueSavesEveryByteOfABinaryFileThatGitWouldConvert`, `TestFindCorruptionAgreesWithGit` |
| N9 | `TestPushOfContentThatGitLFSWouldNotWriteIsRefusedWithACure`, `TestOnlyTheLFSFilterOfThePushedTipRequiresAPointer`, `TestClonesWorkOnAHistoryWithContentThatGitLFSWouldNotWrite` |
| N10 | `TestDownloadAndLockRefuseAPlaceholderThatGitLFSDoesNotReplace`, `TestDownloadReplacesAPlaceholderThatTheFilterSkips` |
| N13 | `TestSaveThatChangesOnlyConvertedLineEndsIsNoEdit`, `TestCommandsWorkWithAnLFSExtension`, `TestTransferAgentIsTurnedOffForThisServer`, `TestMergeAsksWhichVersionOfAnExemptBinaryFileToKeep` |
| K86 | `TestStockPruneAfterSetupKeepsAReplacedStagedVersionIfItCanVerifyIt` |
