# K45, second half (X69): a connection outlasted the withdrawal of its token's key

2027-01-09 · security · current

**Who found it.** The manual admitted it, and a model that listed the promises pointed it out.

**How it showed.** After a new `token.secret`, an open WebSocket went on calling until its token expired.

**Cause.** A token was checked once.

**Fix.** A grant keeps its token, and the count of changes to the issuers and keys. A connection's review, once a second, checks the token again if that count has risen. A token that fails is treated as expired, so the connection has ten seconds to send another.

**Tests.** `logins::a_new_secret_ends_the_old_tokens_on_open_connections_too`, which failed before.

**Cost.** Each connection keeps its token in memory. Each change of keys costs one check of a signature for each connection.
