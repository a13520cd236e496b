# A package for each Diameter application

In 0.7.0 all applications shared one reader, `RequestFields`, and one writer of requests. Cx would have added its AVPs to both, and the next application to both again.

| Option | Verdict |
|---|---|
| Read the shared AVPs, and let the application read the message again | Two passes over every request. |
| A subclass of `RequestFields` for each application | Each would cache the connection's names for itself, and handlers would cast. |
| Stateless handlers, and fields that are passed as a type parameter | The router and admission would carry a wildcard type that they never use. |
| **One `Handler` for each connection and application, to which the shared pass gives the AVPs that it does not know** | Chosen. One pass, no cast and no new garbage. |

What an answer needs of its request is an `Asked`. The usual ones are made once. The [enum for each application](one-place-each.md) stays, so a new command still does not compile until it has a grammar, a call, results and a body.

An AVP of another application is now passed over, where a malformed one was refused. Nothing else changed on the wire.

The M bit can differ by application. Two dictionary entries for one code would have broken the look-up by code, and a flag at each call would have scattered the specification's table. So an entry lists the applications that differ,
and the writer takes the application from the header that it has begun.

`Relay` knew three things about migration. It now knows a `RelayListener`, which may return a watcher for a request's answer.

None of this was timed. An AIR gains one interface call for each of its S6a AVPs, at a site that sees two classes.

## Tried with a throwaway Cx

We added an application with one command, SAR, in a scratch copy. In the agent it took a role, one package and one entry in `Registry`, and a test peer then had its SAR answered.
The compiler stopped us in turn at `Command.isFromHss`, the request's `operation`, both switches of `Parts`, and `CallBounds`. Its `Part` was a stub.

Three omissions compiled:

| Omission | Now |
|---|---|
| A tag that another request had. The later row won, and `OperationTest` passed. | That test demands that every request is still decoded. |
| A row of `S6aCommand` with no case in `of`, which gave 3001 | `of` searches the rows. |
| No entry in `Parts` for the part's reader or its snapshots | The manual says so. |
