# An update erased the evidence of a placeholder

**Found by** a model tester of the client.

**Symptom.** A later save over the placeholder was published without a question.

**Cause.** Its entry was racy and had a new ctime, so the index write did not hash it, and zeroed its size.

**Fix.** A racy entry that is small enough for a pointer is hashed if its size and mtime match. Hashing every such entry was rejected: it would read a large asset again after each mode change.

**Test.** `TestIndexWriteKeepsTheSizeOfARacyPlaceholderWithANewMode`.
