# An `Error` while a reply was decoded left its call waiting

A tester, which is a model, suspected it from the code. A deeply nested reply reproduced it over real sockets.

**Cause.** A call loses its timeout when its reply arrives, and only a `RuntimeException` of the decoder failed it.

**Fix.** An `Error` fails it too, with an unknown outcome. That has no cost.

**Test.** `ReplyDecodeErrorTest`.
