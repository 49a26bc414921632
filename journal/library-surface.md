# The library's public surface

`client` exported `OpenConfig`, `GetCoordinator`, four methods of the signed set and two aliases, all with internal types. Through the message log and the signed set it also imported the node's store.

|Option|Why not|
|-|-|
|Move the implementation to `internal/`, and alias it|`go doc` would show no method, and the aliases are internal types|
|Wrap it|Every type and method twice|
|**Two function variables that `client` sets**|Chosen. `internal/embedded` gives them types again; the price is two type assertions|

The store's `Table`, `ID` and visit types moved to the leaf package `storage/keyvalue`. `layouttest` checks the exported types and the dependencies. `client` keeps `storage/msglog`, because every client writes a message log. It still imports `storage/pathindex` through the listing package, but `go tool nm` finds none of its symbols in an application.
