# Peer identity and the first admin

## Problem

Replicas must authenticate each other across offices, a replica with an empty disk must be able to
rejoin with only its configuration, and a new cluster needs a first admin although nothing but a
health check is anonymous.

## Peer identity

| Option | Why not, or why |
|---|---|
| A shared secret on plain TCP | No encryption, and no name per replica: any holder can speak as any member. |
| A pinned key per member, in the member table | A replica with an empty disk has no table to check its peers against. |
| A cluster authority, with the replica's name in its certificate (chosen) | Three files outside the data directory are enough to rejoin, and `crypto/tls` does the work. |

The certificates are valid from 1970 to 9999. With an expiry, a clock jump or a missed renewal would
split the cluster. The cost is that a key cannot be revoked: the cure for a leak is a new authority,
which `TestNewAuthorityKeepsTheDataAndLocksOutOldKeys` exercises.

One port carries three ALPN protocols. Raft has raw streams. Small calls share one HTTP/2
connection, because a new connection costs two round trips (280 ms on a 140 ms link). Bulk transfers
use pooled HTTP/1.1 connections, so that they share no TCP window with either. This split was
reasoned, not measured against a single connection.

## The first admin

| Option | Why not, or why |
|---|---|
| `init` writes a token into the initial state | It does nothing for a lost token, or after a restore. A second mechanism would be needed. |
| A token hash in the configuration | It stays valid for as long as the file does, and cannot be revoked through the API. |
| `causald user bootstrap` calls the peer port with a replica's own key (chosen) | One mechanism for all three cases. It grants nothing new, since that key can already write to the log. |

## Tokens

A token is 130 random bits, so SHA-256 is enough and no cache of verified tokens is needed.
`BenchmarkAuthenticate` takes 501 to 573 ns and 4 allocations per call (three runs, on a shared
32-core EPYC machine).

A replica may not have applied a token that was just created elsewhere, so an unknown token is
refused only after a read barrier. Without a majority the answer is 503, not 401: Git erases a
stored credential after a 401, and the token may be valid.
