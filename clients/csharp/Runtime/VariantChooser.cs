using System;
using System.Collections.Generic;
using System.Globalization;
using System.Linq;
using System.Runtime.CompilerServices;
using System.Text;
using System.Text.RegularExpressions;

namespace Loom
{
    /// <summary>Tells generated code which variant of an enum a value is, where no tag says so.</summary>
    /// <remarks>
    /// C#'s types are wider than Rust's, so this goes by the variants' schemas, as <c>loom generate</c> outlines them.
    /// Like serde, it takes the first that fits.
    /// </remarks>
    public sealed class VariantChooser
    {
        /// <summary>What speaks against a variant, the weightiest last.</summary>
        [Flags]
        enum Fit
        {
            Exact = 0,
            /// <summary>The schema can't tell whether the Rust type takes the value.</summary>
            Doubtful = 1,
            /// <summary>The type would take the value, but not write it: it has further members, or an integer for a float.</summary>
            Extra = 2,
            /// <summary>Only a later build's type could take the value.</summary>
            Later = 4,
            No = 8,
        }

        readonly string name;
        readonly IReadOnlyList<Json> variants;
        readonly Json definitions;

        /// <summary><paramref name="variants"/> is a list of pairs in JSON: the number of a variant's class, and its schema.</summary>
        public VariantChooser(string name, string variants, Json definitions)
        {
            this.name = name;
            this.variants = Json.Parse(variants).Items;
            this.definitions = definitions;
        }

        /// <summary>The number of the value's class, or -1 if it is a later build's.</summary>
        /// <exception cref="FormatException">If the schemas can't tell which of two it is.</exception>
        public int ClassOf(Json json)
        {
            var search = new Search { Definitions = definitions, Top = json };
            var fitting = variants
                .Select(variant => new { Class = variant[0].AsInt32(), Fit = search.Whole(variant[1], json) })
                .Where(it => !Has(it.Fit, Fit.No))
                .ToList();
            if (fitting.Count == 0) return -1;
            var chosen = fitting[0];
            if (Has(chosen.Fit, Fit.Later))
            {
                // It gives way to a variant that this build could have written.
                chosen = fitting.Find(it => !Has(it.Fit, Fit.Later | Fit.Extra));
                if (chosen == null)
                {
                    var whole = fitting.FindAll(it => !Has(it.Fit, Fit.Extra));
                    var left = whole.Count > 0 ? whole : fitting;
                    return left.TrueForAll(it => it.Class == left[0].Class) ? left[0].Class : -1;
                }
            }
            var worse = Fit.Later | (~chosen.Fit & Fit.Extra);
            if (Has(chosen.Fit, Fit.Doubtful) && fitting.Exists(it => it.Class != chosen.Class && !Has(it.Fit, worse)))
                throw new FormatException($"the value may be of several variants of {name}: give that enum a tag");
            return chosen.Class;
        }

        static bool Has(Fit fit, Fit any) => (fit & any) != 0;

        /// <summary>The definitions that have been entered since the last step into the value.</summary>
        sealed class Followed
        {
            public string Name;
            public Followed Before;
        }

        /// <summary>Compares one value with schemas.</summary>
        sealed class Search : IEqualityComparer<KeyValuePair<Json, Json>>
        {
            static readonly Json[] None = new Json[0];

            public Json Definitions, Top;
            /// <summary>By schema and value. A recursive enum would otherwise take twice as long for each level.</summary>
            Dictionary<KeyValuePair<Json, Json>, Fit> known;

            public Fit Whole(Json schema, Json json)
            {
                if (json.Kind != JsonKind.Object && json.Kind != JsonKind.Array) return Part(schema, json, null, null);
                RuntimeHelpers.EnsureSufficientExecutionStack();
                known = known ?? new Dictionary<KeyValuePair<Json, Json>, Fit>(this);
                var key = new KeyValuePair<Json, Json>(schema, json);
                Fit fit;
                if (known.TryGetValue(key, out fit)) return fit;
                var left = json.Kind == JsonKind.Object ? new HashSet<string>(json.Members.Keys) : null;
                fit = Part(schema, json, left, null);
                return known[key] = left?.Count > 0 ? fit | Fit.Extra : fit;
            }

            /// <summary>Flattened types share an object. Each takes its own members out of those that are <paramref name="left"/>.</summary>
            Fit Part(Json schema, Json json, HashSet<string> left, Followed references)
            {
                if (schema.IsFalse) return Fit.No;
                if (schema.IsTrue)
                {
                    left?.Clear();
                    return Fit.Exact;
                }
                var fit = Alone(schema, json);
                if (left != null && !Has(fit, Fit.No)) fit |= Named(schema, json, left);
                if (Has(fit, Fit.No)) return Fit.No;
                if (schema.Find("$ref") != null)
                {
                    var name = schema["$ref"].AsString();
                    // A circle leads to nothing new.
                    for (var followed = references; followed != null; followed = followed.Before)
                        if (followed.Name == name) return Fit.No;
                    fit |= Part(Definitions.Find(name) ?? true, json, left, new Followed { Name = name, Before = references });
                }
                foreach (var part in All(schema, "allOf")) fit |= Part(part, json, left, references);
                if (schema.Find("anyOf") != null && !Has(fit, Fit.No)) fit |= Best(schema, json, left, references);
                return left == null || Has(fit, Fit.No) ? fit : fit | Others(schema, json, left);
            }

            Fit Best(Json schema, Json json, HashSet<string> left, Followed references)
            {
                var best = Fit.No;
                var leftByBest = left;
                foreach (var option in schema["anyOf"].Items)
                {
                    var leftByThis = left == null ? null : new HashSet<string>(left);
                    var fit = Part(option, json, leftByThis, references);
                    if (Rank(fit, leftByThis) >= Rank(best, leftByBest) || Has(fit, Fit.No)) continue;
                    best = fit;
                    leftByBest = leftByThis;
                }
                if (leftByBest != left) left.IntersectWith(leftByBest);
                if (best != Fit.No || !schema["grows"].IsTrue || ReferenceEquals(json, Top)) return best;
                return json.Kind == JsonKind.String ? Fit.Later : Fit.Later | Fit.Extra;
            }

            static long Rank(Fit fit, HashSet<string> left) =>
                ((long)(fit & ~Fit.Doubtful) << 32) + 2L * (left?.Count ?? 0) + (long)(fit & Fit.Doubtful);

            /// <summary>All but an object's members and the schemas that this one is made of.</summary>
            Fit Alone(Json schema, Json json)
            {
                var fit = schema["doubtful"].IsTrue ? Fit.Doubtful : Fit.Exact;
                if (schema.Find("type") != null && !All(schema, "type").Any(type => IsOf(type.AsString(), json))) return Fit.No;
                if (schema.Find("const")?.Equals(json) == false || schema.Find("not")?.Equals(json) == true) return Fit.No;
                if (json.IsInteger)
                {
                    if (schema["float"].IsTrue) fit |= Fit.Extra;
                    if (Math.Abs(json.AsDouble()) > ulong.MaxValue) return schema.Find("minimum") == null ? fit : Fit.No;
                    return IsWithin(Exactly(json), schema, "minimum", "maximum") ? fit : Fit.No;
                }
                if (json.Kind == JsonKind.String)
                {
                    var text = json.AsString();
                    if (schema.Find("pattern") != null && !Regex.IsMatch(text, schema["pattern"].AsString())) return Fit.No;
                    return IsWithin(Encoding.UTF8.GetByteCount(text), schema, "minBytes", "maxBytes") ? fit : Fit.No;
                }
                if (json.Kind != JsonKind.Array) return fit;
                if (!IsWithin(json.Items.Count, schema, "minItems", "maxItems")) return Fit.No;
                var first = All(schema, "prefixItems");
                for (var index = 0; index < json.Items.Count && !Has(fit, Fit.No); index++)
                {
                    var item = index < first.Count ? first[index] : schema.Find("items");
                    if (item != null) fit |= Whole(item, json[index]);
                }
                return fit;
            }

            Fit Named(Json schema, Json json, HashSet<string> left)
            {
                if (All(schema, "required").Any(key => json.Find(key.AsString()) == null)) return Fit.No;
                var fit = Fit.Exact;
                if (schema.Find("properties") == null) return fit;
                foreach (var member in schema["properties"].Members)
                {
                    left.Remove(member.Key);
                    if (json.Find(member.Key) != null && !Has(fit, Fit.No)) fit |= Whole(member.Value, json[member.Key]);
                }
                return fit;
            }

            /// <summary>The entries of a map, or the members that a struct denies.</summary>
            Fit Others(Json schema, Json json, HashSet<string> left)
            {
                if (schema.Find("entries") == null) return Fit.Exact;
                var fit = Fit.Exact;
                foreach (var key in left)
                {
                    var entry = schema["entries"].Items.FirstOrDefault(it => !Has(Whole(it[0], key), Fit.No));
                    if (entry != null) fit |= Whole(entry[0], key) | Whole(entry[1], json[key]);
                    else fit |= schema.Find("required") == null ? Fit.No : Fit.Later | Fit.Extra;
                    if (Has(fit, Fit.No)) break;
                }
                left.Clear();
                return fit;
            }

            static bool IsOf(string type, Json json) =>
                type == "integer" ? json.IsInteger : string.Equals(type, json.Kind.ToString(), StringComparison.OrdinalIgnoreCase);

            static bool IsWithin(decimal number, Json schema, string least, string most) =>
                (schema[least].IsNull || number >= Exactly(schema[least])) && (schema[most].IsNull || number <= Exactly(schema[most]));

            static decimal Exactly(Json integer) => decimal.Parse(integer.ToString(), CultureInfo.InvariantCulture);

            static IReadOnlyList<Json> All(Json schema, string keyword) => schema.Find(keyword)?.Items ?? None;

            public bool Equals(KeyValuePair<Json, Json> one, KeyValuePair<Json, Json> other) =>
                ReferenceEquals(one.Key, other.Key) && ReferenceEquals(one.Value, other.Value);

            public int GetHashCode(KeyValuePair<Json, Json> pair) =>
                RuntimeHelpers.GetHashCode(pair.Key) ^ RuntimeHelpers.GetHashCode(pair.Value);
        }
    }
}
