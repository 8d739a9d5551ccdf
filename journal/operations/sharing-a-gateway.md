# Sharing a gateway among keys, and keeping web pages out

> **In short.** An API key may hold three times what is still free of a gateway's connections and memory, so some is always left for the others.
> Requests that a web page forges are refused.

**The problem.** Somebody who had written none of the code tried 189 attacks on `2cfd397`. Four of those that worked needed no
costly request at all.

1. With a `read` key, 3,200 searches that waited an hour for an epoch took every connection. Even `/_epochal/live` hung, so
   an orchestrator would have killed a healthy node.
2. With the same key, 80 unfinished uploads held all the memory for bodies, and every writer's bulk got a 429.
3. A pin's id was its epoch and a counter. A reader opened one, counted backwards, and closed the pin of a running backup.
4. On loopback, without keys, any web page could delete an index, and could read everything by DNS rebinding.

## Shares

These were weighed by reasoning. Only the last was built.

| Option | For | Against |
| --- | --- | --- |
| An equal part for each key | Simple | `epochal secrets` makes three keys, so a sole client would get a third, and less with each key that is added |
| Shorter timeouts for waiting reads and slow uploads | Nothing to count | The client only has to connect again. It also forbids honest long waits. |
| Let a key have everything, and close its connections when another comes | Wastes nothing | A write whose connection is closed has an unknown outcome, and a body cannot be taken back from a running request |
| **A key may hold three times what is still free** | Needs no settings, takes nothing back, and some is always left | A key that is alone cannot use the last quarter |

The rule is Choudhury and Hahne's, for the buffers of network switches. The factor is three because one body may be half of
the memory for bodies, and a key that is alone must be able to send it with room to spare. With a factor of one it would fit only
exactly. The price is that beside a key that holds all it may, another can send 90 MB at 8G, and not 100.

At 8G one key can keep 5,760 connections open to each gateway. The referee has at most 8,192 requests in flight, over three
gateways or more. A gateway without keys has one holder, who gets everything. A connection is counted once, at its first
request, and a body only beyond its first 64 KB, so a search on an open connection takes no shared lock for this.

**Probes and the operator.** A quarter of the connections belong to no key. The hard part was `epochal status` with a `read` key
that has used up its share. To exempt such requests would let a reader park them instead, since health can wait for an hour too. So they
are served from the lobby, where connections wait that have shown no key: it is bounded, turns out the oldest, and allows 10 s.
Refused requests stay there too. Otherwise each refusal would hold a connection for the 10 s in which its body is thrown away.

**A sibling.** Whether a request was a search was decided from its path before decoding, so `/shop/%5Fsearch` was never refused
in an overload. It would have escaped the shares as well.

## Pins

The gateway now draws 64 random bits for each pin and sends them with the proposal, since the coordinator's members must all
arrive at the same state. A request can try 1,000 ids. That limit matters in itself, as every id went into the coordinator's log.
Closing points in time and closing a backup's pin are now different proposals, so knowing the id is not enough. The gateway could have
checked that against its copy of the catalog, but the coordinator has the original, and needs no argument about freshness.

## Web pages

OpenSearch's defence is to demand `Content-Type: application/json`, which a page cannot send without asking first. Our manuals use
`curl -d`, which claims to be a form, and the type does nothing against rebinding. So there are three checks, each for what the others miss.

- `Sec-Fetch-Site`, or else `Origin`, stops another site's requests. Before, that was checked only with keys, and never for `GET`, though
  a `GET` can park a search.
- `Host` stops rebinding, where the page is of the same origin and the browser says nothing. It is checked only on loopback without keys.
  With keys the certificate does that job, and with `--insecure` we cannot know the names.
- The two types in which an HTML form can spell JSON are refused, for browsers that send neither header.

A `Host` without a dot is allowed. Nobody can register one, and hand-written clients send them: two of our own tools say `Host: epochal`.
Somebody who answers for names on the local network could still use one.

**A wrong guess:** that no honest client sends `text/plain`. JavaScript's `fetch` does unless told otherwise, and the console's own test
failed. OpenSearch refuses that too, and the error says what to send, so the check stayed.

The console had a policy in a `<meta>` tag, where `frame-ancestors` has no effect. It is now a header, and allows only what the page uses.

## What is left

CPU time and the 300 points in time are not shared out by key. Clients with one key are not told apart.
