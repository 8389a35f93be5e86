# field-1: another spelling of `jwks.json` admitted other games' tokens

2027-01-09 · security · current

**Who found it.** A model that wrote none of the code, testing 6e0c0c2c.

**How it showed.** `field_key_set_is_named_with_a_dot` and `field_key_set_is_named_by_its_full_path`: a token of another game, and one of another tenant, got 200.

**Cause.** The file stood for an issuer by merely being there, unless `issuers.toml` named it by exactly that text. That issuer checked no `iss`, and no `client_id`.

**Fix.** Trust is only what the operator named: the file is an issuer only with `--token-issuer`. Without `--token-audience`, `client_id` and `azp` are refused as `aud` was. Paths are compared once resolved.
Comparing paths alone was rejected. It leaves a copy of the file, and the moment between copying it and writing `issuers.toml`.

**Tests.** `the_key_folders_set_admits_only_the_issuer_that_an_operator_has_named` and `without_an_audience_no_token_is_taken_that_names_an_application`. Both failed before.

**Cost.** A node with `jwks.json`, no `--token-issuer` and no `issuers.toml` no longer starts. The manual always asked for that flag. Two older tests relied on the unnamed issuer, and now name one.
