# Bindings typed `PhantomData` as `null`

2027-01-09 · clients · current

**Who found it.** It was a known issue, found by a model.

**How it showed.** A member of that type arrives as `[]`, though its generated type was `null`.

**Cause.** Serde writes it as a struct without members, and its schema was that of `()`.

**Fix.** Its schema is that of such a struct, which bindings already type as an empty list or `null`. Nothing changes in messages or on disk.

**Tests.** `phantom_data_has_the_schema_of_a_struct_without_members`.

**Cost.** Bindings of an application that uses it have one more type.
