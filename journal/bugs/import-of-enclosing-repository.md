# `import` of a directory that is no repository imported the enclosing one

**Found by** a model tester of the operator's tools.

**Symptom.** An uninitialized submodule imported its project.

**Cause.** Git searches the parent directories.

**Fix.** A source with a prefix in its working tree is refused.

**Tests.** `TestImportRefusesASubdirectory`.
