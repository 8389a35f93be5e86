//! Finds the closures that replace the whole value which `update` lends them.
//!
//! An old build keeps a later one's members with a value that is changed in place, and must not give them to another value.
//! `|purse| purse.coins = 0` and `|purse| *purse = Purse::default()` may be the same program, so only the source can tell.

use syn::visit_mut::{self, VisitMut};
use syn::{Expr, ExprAssign, ExprCall, ExprMethodCall, Ident, ItemImpl, Pat, UnOp, parse_quote};

/// Has each such closure say so just before it does.
pub(crate) fn mark(block: &mut ItemImpl) {
    Updates.visit_item_impl_mut(block);
}

struct Updates;

impl VisitMut for Updates {
    fn visit_expr_method_call_mut(&mut self, call: &mut ExprMethodCall) {
        visit_mut::visit_expr_method_call_mut(self, call);
        if call.method == "update"
            && let Some(Expr::Closure(change)) = call.args.last_mut()
            && let Some(value) = change.inputs.first().and_then(name_in)
        {
            Assignments { value }.visit_expr_mut(&mut change.body);
        }
    }
}

fn name_in(parameter: &Pat) -> Option<Ident> {
    match parameter {
        Pat::Ident(name) => Some(name.ident.clone()),
        Pat::Type(typed) => name_in(&typed.pat),
        _ => None,
    }
}

struct Assignments {
    value: Ident,
}

impl Assignments {
    /// Whether this is the lent reference, or what that points to.
    fn is_whole(&self, expression: &Expr) -> bool {
        match expression {
            Expr::Path(name) => name.path.is_ident(&self.value),
            Expr::Unary(inner) if matches!(inner.op, UnOp::Deref(_)) => self.is_whole(&inner.expr),
            Expr::Reference(inner) => self.is_whole(&inner.expr),
            Expr::Paren(inner) => self.is_whole(&inner.expr),
            Expr::Group(inner) => self.is_whole(&inner.expr),
            _ => false,
        }
    }

    fn replaces(&self, expression: &Expr) -> bool {
        match expression {
            Expr::Assign(ExprAssign { left, .. }) => self.is_whole(left),
            Expr::MethodCall(call) => call.method == "clone_from" && self.is_whole(&call.receiver),
            Expr::Call(ExprCall { func, args, .. }) => {
                let Expr::Path(function) = &**func else { return false };
                let name = function.path.segments.last().map(|last| last.ident.to_string());
                matches!(name.as_deref(), Some("replace" | "swap" | "take")) && args.iter().any(|it| self.is_whole(it))
            }
            _ => false,
        }
    }
}

impl VisitMut for Assignments {
    fn visit_expr_mut(&mut self, expression: &mut Expr) {
        visit_mut::visit_expr_mut(self, expression);
        if self.replaces(expression) {
            *expression = parse_quote!((::loom::generated::note_assignment(), #expression).1);
        }
    }
}
