# A cut-off submit took the scope of an earlier branch with its name, and a file got two holders

**Found by** a model tester of the core. A regression of [the precedence of registrations](replay-ignores-registration.md).

**Symptom.** A branch from main was registered and deleted unpushed. Its name was reused for a branch from a new release, and submitted in a cut-off office. It joined `default`.

**Cause.** Without a majority the client cannot replace the registration. It sends `parent-scope`, which the registration outranked.

**Fix.** A scope that the client names outranks a registration. One that a replica inferred does not.

**Test.** `TestBranchSubmittedInACutOffOfficeIgnoresTheRegistrationOfAnEarlierBranchWithItsName`.
