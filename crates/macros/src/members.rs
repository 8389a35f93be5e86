//! Finds the closures that use the struct which `update` lends them only through its members.
//!
//! An old build keeps a later one's members with a struct that is changed in place, and must not give them to another value.
//! `|purse| purse.coins = 0` and `Purse::reset` may be the same program, so only the source can tell. Whatever is not seen here
//! counts as replacing the value. Nor do the bytes tell which entry is which member, so `#[loom::data]` says that.

use std::collections::BTreeSet;

use proc_macro2::{Delimiter, TokenStream, TokenTree};
use quote::ToTokens;
use syn::ext::IdentExt;
use syn::visit_mut::{self, VisitMut};
use syn::{Expr, ExprMethodCall, Ident, Item, ItemImpl, Pat, parse_quote};

/// Has each `update` of a context's field that is given such a closure name the members that it uses.
pub(crate) fn mark(block: &mut ItemImpl) {
    Updates.visit_item_impl_mut(block);
}

struct Updates;

impl VisitMut for Updates {
    /// Within an item, `self` is not the context.
    fn visit_item_mut(&mut self, _: &mut Item) {}

    fn visit_expr_method_call_mut(&mut self, call: &mut ExprMethodCall) {
        visit_mut::visit_expr_method_call_mut(self, call);
        if call.method == "update"
            && let Expr::Field(field) = &*call.receiver
            && matches!(&*field.base, Expr::Path(base) if base.path.is_ident("self"))
            && let Some(Expr::Closure(change)) = call.args.last()
            && let Some(value) = change.inputs.first().and_then(name_in)
            && let Some(members) = members_used(&value, change.body.to_token_stream())
        {
            let members = parse_quote!({
                #[allow(unused_imports)]
                use ::loom::generated::NoStoredNames as _;
                ::loom::generated::Used { members: &[#(#members),*], stored_names: #field.stored_names() }
            });
            call.method = Ident::new("update_members", call.method.span());
            call.args.insert(0, members);
        }
    }
}

fn name_in(parameter: &Pat) -> Option<Ident> {
    match parameter {
        Pat::Ident(name) if name.subpat.is_none() => Some(name.ident.unraw()),
        Pat::Type(typed) => name_in(&typed.pat),
        _ => None,
    }
}

/// None if `code` mentions `value` in any other way. Tokens also show the arguments of macros.
fn members_used(value: &Ident, code: TokenStream) -> Option<BTreeSet<String>> {
    let tokens = Vec::from_iter(code);
    let is = |at: Option<usize>, mark| matches!(at.and_then(|at| tokens.get(at)), Some(TokenTree::Punct(it)) if it.as_char() == mark);
    let mut members = BTreeSet::new();
    for (at, token) in tokens.iter().enumerate() {
        let is_namesake = is(at.checked_sub(1), '.') && !is(at.checked_sub(2), '.');
        match token {
            TokenTree::Group(group) => members.extend(members_used(value, group.stream())?),
            TokenTree::Ident(name) if name.unraw() == *value && !is_namesake => {
                let Some(TokenTree::Ident(member)) = tokens.get(at + 2) else { return None };
                let is_method = is(Some(at + 3), ':')
                    || matches!(tokens.get(at + 3), Some(TokenTree::Group(it)) if it.delimiter() == Delimiter::Parenthesis);
                if is_method || !is(Some(at + 1), '.') {
                    return None;
                }
                members.insert(member.unraw().to_string());
            }
            _ => {}
        }
    }
    Some(members)
}
