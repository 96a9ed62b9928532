# The page showed no work after its token was revoked

**Found by** a model tester of the pages. It said "Nothing yet", showed a released lock as "Yours", and offered a **Sign in** that needs a terminal.

**Cause.** A failed status replaced the last one, and each of its remedies became a button.

**Fix.** While the token is refused, the page keeps the changes that it knows, marks each lock as unknown, and shows the commands as text.

**Test.** `TestPageKeepsTheChangesListedWhileTheTokenIsRefused`.
