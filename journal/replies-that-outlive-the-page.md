# Replies that outlive the page

**Decision.** The volunteer's page has Kestrel run each reply apart from the request that began it, and keep what it has sent in memory. A page that is reloaded follows it again from the start.
A reply that no page has followed for two minutes is ended. **It stands.**

## The problem

The page chatted through the OpenAI API, which ends a chat when its client goes. A first reply can take an hour, and looks stuck, so it is just when people reload.

## Options

| option | verdict |
|---|---|
| Send the request again after a reload | The weights are kept, but the prompt is computed again, and a sampled reply changes under the reader's eyes. |
| Hold the request in a shared worker | Browsers may end it with its last page, and a service worker needs HTTPS beyond loopback. |
| Let the API's own chats outlive their clients | Other programs stop a reply by hanging up, and would then go on downloading. |
| Record the API's answer, for the page alone | Chosen. It adds no second way to chat: `replies.go` calls the API's handler, and is its writer. |

The cost is that closing the page no longer stops a reply at once. Stop does. Replies are limited to 32, and none is written to disk.

A reload breaks the request before the page has gone, and the page sees that as a network error. So a turn keeps its reply's id after such an error, and drops it only when the reply has ended or was stopped.
