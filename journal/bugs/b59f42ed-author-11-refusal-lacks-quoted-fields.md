# author-11: A refusal lacked the fields of some numbers and texts that it quoted

2027-01-10 · authoring · current

**Who found it.** A model that wrote none of the code, which wrote handlers from the manual and ran them on real nodes.

**How it showed.** A message quoted a `NonZeroU32` and a `Box<str>`, and its client got no `fields`.

**Cause.** `DisplaysWhole` listed only the plain forms of numbers and texts.

**Fix.** It has `NonZero`, `Wrapping`, `Saturating`, `Cow`, network addresses, JSON's numbers, decimals and UUIDs, and a `Box`, an `Rc` or an `Arc` of anything that it has. `Bounded` and `PathBuf` have no `Display`, so no message quotes them.

**Tests.** `refusals::it_gets_a_quoted_number_or_text_in_any_of_its_forms` in the `api` tests, and the check `refusal_gives_each_quoted_number_and_text`.

**Cost.** None.
