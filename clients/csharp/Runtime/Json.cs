using System;
using System.Collections;
using System.Collections.Generic;
using System.Globalization;
using System.Text;

namespace Loom
{
    /// <summary>What a <see cref="Json"/> holds.</summary>
    public enum JsonKind { Null, Boolean, Number, String, Array, Object }

    /// <summary>A JSON value that never changes. Whole numbers are exact, whatever their size.</summary>
    /// <remarks>Reading one as another kind throws <see cref="FormatException"/>.</remarks>
    public sealed class Json : IEquatable<Json>
    {
        public static readonly Json Null = new Json(JsonKind.Null, null);
        static readonly Json True = new Json(JsonKind.Boolean, null, 1);
        static readonly Json False = new Json(JsonKind.Boolean, null, 0);
        /// <summary>The content of a number whose bits are those of a double.</summary>
        static readonly object Real = new object();
        /// <summary>The same for one that was read with a fraction or an exponent. It stays a float, even if it is whole.</summary>
        static readonly object ReadReal = new object();

        /// <summary>A string, a list or a dictionary. For a number: null for a long, Real, ReadReal, or else its digits.</summary>
        readonly object content;
        readonly long bits;

        Json(JsonKind kind, object content, long bits = 0)
        {
            Kind = kind;
            this.content = content;
            this.bits = bits;
        }

        public JsonKind Kind { get; }
        public bool IsNull => Kind == JsonKind.Null;
        public bool IsInteger => Kind == JsonKind.Number && content != Real;

        /// <summary>An object's member, or <see cref="Null"/> if there is none.</summary>
        public Json this[string key] => Find(key) ?? Null;
        public Json this[int index] => Items[index];
        public IReadOnlyList<Json> Items => (List<Json>)ContentOf(JsonKind.Array);
        public IReadOnlyDictionary<string, Json> Members => Table;
        internal Dictionary<string, Json> Table => (Dictionary<string, Json>)ContentOf(JsonKind.Object);

        /// <summary>An object's member, or null if there is none.</summary>
        public Json Find(string key)
        {
            Json member = null;
            (content as Dictionary<string, Json>)?.TryGetValue(key, out member);
            return member;
        }

        /// <summary>An object's members whose names are not among these, or null if there is none.</summary>
        public Dictionary<string, Json> MembersBesides(ICollection<string> known)
        {
            if (Kind != JsonKind.Object) return null;
            Dictionary<string, Json> others = null;
            foreach (var member in Table)
                if (!known.Contains(member.Key)) (others ?? (others = new Dictionary<string, Json>()))[member.Key] = member.Value;
            return others;
        }

        public static Json Parse(string text) => JsonText.Parse(text);

        public static implicit operator Json(bool value) => value ? True : False;
        public static implicit operator Json(int value) => new Json(JsonKind.Number, null, value);
        public static implicit operator Json(uint value) => new Json(JsonKind.Number, null, value);
        public static implicit operator Json(long value) => new Json(JsonKind.Number, null, value);
        public static implicit operator Json(ulong value) =>
            value <= long.MaxValue ? (Json)(long)value : OfDigits(value.ToString(CultureInfo.InvariantCulture));
        /// <summary>A number that is not finite becomes its name, as nodes write and read it.</summary>
        public static implicit operator Json(double value) =>
            double.IsNaN(value) || double.IsInfinity(value)
                ? new Json(JsonKind.String, value.ToString(CultureInfo.InvariantCulture))
                : new Json(JsonKind.Number, Real, BitConverter.DoubleToInt64Bits(value));
        public static implicit operator Json(string value) => value == null ? Null : new Json(JsonKind.String, value);

        public static Json Array(params Json[] items) => Array(items, item => item);

        public static Json Array<T>(IEnumerable<T> items, Func<T, Json> write)
        {
            var list = new List<Json>();
            foreach (var item in items) list.Add(write(item) ?? Null);
            return Owning(list);
        }

        public static Json Object<T>(IEnumerable<KeyValuePair<string, T>> members, Func<T, Json> write)
        {
            var table = new Dictionary<string, Json>();
            foreach (var member in members) table[member.Key] = write(member.Value) ?? Null;
            return Owning(table);
        }

        internal static Json Owning(List<Json> items) => new Json(JsonKind.Array, items);
        internal static Json Owning(Dictionary<string, Json> members) => new Json(JsonKind.Object, members);
        internal static Json OfDigits(string digits) => new Json(JsonKind.Number, digits);
        internal static Json OfFloat(double value) => new Json(JsonKind.Number, ReadReal, BitConverter.DoubleToInt64Bits(value));

        bool IsReal => content == Real || content == ReadReal;

        public bool AsBoolean()
        {
            ContentOf(JsonKind.Boolean);
            return bits != 0;
        }

        public string AsString() => (string)ContentOf(JsonKind.String);

        public long AsInt64()
        {
            if (ContentOf(JsonKind.Number) != null) throw new FormatException($"{this} is not a 64-bit integer");
            return bits;
        }

        public ulong AsUInt64()
        {
            var digits = ContentOf(JsonKind.Number) as string;
            return digits == null ? checked((ulong)AsInt64()) : ulong.Parse(digits, CultureInfo.InvariantCulture);
        }

        public int AsInt32() => checked((int)AsInt64());
        public uint AsUInt32() => checked((uint)AsInt64());

        public double AsDouble()
        {
            switch (TextOrNull)
            {
                case "NaN": return double.NaN;
                case "Infinity": return double.PositiveInfinity;
                case "-Infinity": return double.NegativeInfinity;
            }
            if (ContentOf(JsonKind.Number) == null) return bits;
            if (IsReal) return BitConverter.Int64BitsToDouble(bits);
            return Doubles.Parse((string)content);
        }

        public List<T> AsList<T>(Func<Json, T> read)
        {
            var list = new List<T>(Items.Count);
            foreach (var item in Items) list.Add(read(item));
            return list;
        }

        public Dictionary<string, T> AsDictionary<T>(Func<Json, T> read)
        {
            var table = new Dictionary<string, T>(Table.Count);
            foreach (var member in Table) table[member.Key] = read(member.Value);
            return table;
        }

        /// <summary>Compares by content, and objects whatever the order of their members.</summary>
        public bool Equals(Json other)
        {
            if (ReferenceEquals(this, other)) return true;
            if (other == null || Kind != other.Kind) return false;
            if (Kind == JsonKind.Array)
            {
                if (Items.Count != other.Items.Count) return false;
                for (var index = 0; index < Items.Count; index++)
                    if (!this[index].Equals(other[index])) return false;
                return true;
            }
            if (Kind == JsonKind.Object)
            {
                foreach (var member in Table)
                    if (!member.Value.Equals(other.Find(member.Key))) return false;
                return Table.Count == other.Table.Count;
            }
            if (IsReal || other.IsReal) return AsDouble().Equals(other.AsDouble());
            return bits == other.bits && (string)content == (string)other.content;
        }

        public override bool Equals(object other) => Equals(other as Json);

        public override int GetHashCode() =>
            Kind == JsonKind.Number ? AsDouble().GetHashCode() : (content as string)?.GetHashCode() ?? (int)Kind;

        /// <summary>The value as JSON text.</summary>
        public override string ToString() => WriteTo(new StringBuilder()).ToString();

        internal StringBuilder WriteTo(StringBuilder text)
        {
            var separator = "";
            switch (Kind)
            {
                case JsonKind.Null: return text.Append("null");
                case JsonKind.Boolean: return text.Append(bits != 0 ? "true" : "false");
                case JsonKind.String: return JsonText.WriteString(text, (string)content);
                case JsonKind.Number:
                    if (content == Real) return text.Append(JsonText.Digits(AsDouble()));
                    if (content == ReadReal) return text.Append(JsonText.FloatDigits(AsDouble()));
                    return text.Append((string)content ?? bits.ToString(CultureInfo.InvariantCulture));
                case JsonKind.Array:
                    text.Append('[');
                    foreach (var item in Items)
                    {
                        item.WriteTo(text.Append(separator));
                        separator = ",";
                    }
                    return text.Append(']');
                default:
                    text.Append('{');
                    foreach (var member in Table)
                    {
                        member.Value.WriteTo(JsonText.WriteString(text.Append(separator), member.Key).Append(':'));
                        separator = ",";
                    }
                    return text.Append('}');
            }
        }

        /// <summary>For the protocol's optional fields.</summary>
        internal string TextOrNull => Kind == JsonKind.String ? (string)content : null;
        internal long IntegerOrZero => Kind == JsonKind.Number && content == null ? bits : 0;
        internal bool IsTrue => ReferenceEquals(this, True);
        internal bool IsFalse => ReferenceEquals(this, False);

        object ContentOf(JsonKind kind)
        {
            if (Kind != kind) throw new FormatException($"expected {kind}, but found {Kind}");
            return content;
        }
    }

    /// <summary>An argument that may be left out, which is not the same as null. Pass a <typeparamref name="T"/> for it.</summary>
    public struct Optional<T>
    {
        public Optional(T value)
        {
            Value = value;
            IsGiven = true;
        }

        public T Value { get; }
        public bool IsGiven { get; }

        public static implicit operator Optional<T>(T value) => new Optional<T>(value);
    }

    /// <summary>Stands before a method's optional arguments, so that each must be named, as in <c>Reward(gold: 100)</c>.</summary>
    /// <remarks>A later build may add others, and a value that was given by its place would then go to one of those.</remarks>
    public struct OptionalArgumentsNeedNames
    {
    }

    /// <summary>Builds an object, as in <c>new JsonObject { { "x", 3 }, { "y", 4 } }</c>.</summary>
    public sealed class JsonObject : IEnumerable
    {
        readonly Dictionary<string, Json> members = new Dictionary<string, Json>();

        /// <summary>Adds or replaces a member. A null reference leaves it out, and <see cref="Json.Null"/> does not.</summary>
        public void Add(string key, Json value)
        {
            if (value != null) members[key] = value;
        }

        /// <summary>Adds those of <paramref name="others"/> whose names are still free. A null reference adds none.</summary>
        public JsonObject With(Dictionary<string, Json> others)
        {
            if (others == null) return this;
            foreach (var other in others)
                if (!members.ContainsKey(other.Key)) Add(other.Key, other.Value);
            return this;
        }

        public static implicit operator Json(JsonObject built) =>
            built == null ? Json.Null : Json.Owning(new Dictionary<string, Json>(built.members));

        IEnumerator IEnumerable.GetEnumerator() => members.GetEnumerator();
    }
}
