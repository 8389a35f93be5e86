using System;
using System.Collections.Generic;
using System.Globalization;
using System.Linq;
using System.Text;

namespace Loom
{
    /// <summary>Reads JSON text, and writes its strings and numbers. .NET Standard 2.0 has nothing that does.</summary>
    sealed class JsonText
    {
        /// <summary>Far deeper than any value that a node stores, and too shallow to overflow a thread's stack.</summary>
        const int MaxDepth = 1024;
        const string Escapes = "\"\\/bfnrt";
        const string Escaped = "\"\\/\b\f\n\r\t";

        readonly string text;
        int at;

        JsonText(string text)
        {
            this.text = text;
        }

        public static Json Parse(string text)
        {
            var reader = new JsonText(text);
            var value = reader.ReadValue(0);
            reader.SkipSpace();
            if (reader.at < text.Length) throw reader.Fault();
            return value;
        }

        public static StringBuilder WriteString(StringBuilder text, string value)
        {
            text.Append('"');
            foreach (var letter in value)
            {
                if (letter == '"' || letter == '\\') text.Append('\\').Append(letter);
                else if (letter < ' ') text.Append("\\u").Append(((int)letter).ToString("x4", CultureInfo.InvariantCulture));
                else text.Append(letter);
            }
            return text.Append('"');
        }

        public static string Digits(double value)
        {
            // Older runtimes drop the sign of a zero.
            if (BitConverter.DoubleToInt64Bits(value) == long.MinValue) return "-0.0";
            // The short form does not always lead back to the same number on older runtimes.
            var digits = value.ToString("R", CultureInfo.InvariantCulture);
            var isExact = Doubles.Parse(digits) == value;
            return isExact ? digits : value.ToString("G17", CultureInfo.InvariantCulture);
        }

        /// <summary>The same digits, in a form that no reader takes for an integer.</summary>
        public static string FloatDigits(double value)
        {
            var digits = Digits(value);
            return digits.Any(it => it == '.' || it == 'E') ? digits : digits + ".0";
        }

        Json ReadValue(int depth)
        {
            if (depth > MaxDepth) throw Fault();
            if (Take("\"")) return ReadRestOfString();
            if (Take("{")) return ReadRestOfObject(depth);
            if (Take("[")) return ReadRestOfArray(depth);
            if (Take("true")) return true;
            if (Take("false")) return false;
            return Take("null") ? Json.Null : ReadNumber();
        }

        Json ReadRestOfObject(int depth)
        {
            var members = new Dictionary<string, Json>();
            for (var isFirst = true; !Take("}"); isFirst = false)
            {
                if (!(isFirst || Take(",")) || !Take("\"")) throw Fault();
                var key = ReadRestOfString();
                if (!Take(":")) throw Fault();
                members[key] = ReadValue(depth + 1);
            }
            return Json.Owning(members);
        }

        Json ReadRestOfArray(int depth)
        {
            var items = new List<Json>();
            while (!Take("]"))
            {
                if (items.Count > 0 && !Take(",")) throw Fault();
                items.Add(ReadValue(depth + 1));
            }
            return Json.Owning(items);
        }

        string ReadRestOfString()
        {
            StringBuilder unescaped = null;
            for (var start = at; ;)
            {
                var letter = Next();
                if (letter == '"')
                    return unescaped?.Append(text, start, at - 1 - start).ToString() ?? text.Substring(start, at - 1 - start);
                if (letter != '\\') continue;
                unescaped = (unescaped ?? new StringBuilder()).Append(text, start, at - 1 - start);
                unescaped.Append(ReadEscape());
                start = at;
            }
        }

        char ReadEscape()
        {
            var letter = Next();
            var index = Escapes.IndexOf(letter);
            if (index >= 0) return Escaped[index];
            if (letter != 'u' || at + 4 > text.Length) throw Fault();
            var digits = text.Substring(at, 4);
            at += 4;
            return (char)int.Parse(digits, NumberStyles.AllowHexSpecifier, CultureInfo.InvariantCulture);
        }

        Json ReadNumber()
        {
            var start = at;
            var isNegative = Take("-");
            var firstDigit = at;
            long magnitude = 0;
            while (at < text.Length && text[at] >= '0' && text[at] <= '9') magnitude = unchecked(magnitude * 10 + (text[at++] - '0'));
            var afterDigits = at;
            while (at < text.Length && "0123456789.eE+-".Contains(text[at])) at++;
            if (afterDigits == firstDigit) throw Fault();
            var isWhole = at == afterDigits;
            // Eighteen digits always fit.
            if (isWhole && at - firstDigit <= 18) return isNegative ? -magnitude : magnitude;
            var digits = text.Substring(start, at - start);
            long whole;
            if (isWhole)
                return long.TryParse(digits, NumberStyles.Integer, CultureInfo.InvariantCulture, out whole) ? whole : Json.OfDigits(digits);
            return Json.OfFloat(Doubles.Parse(digits));
        }

        bool Take(string word)
        {
            SkipSpace();
            if (at == text.Length || text[at] != word[0]) return false;
            if (string.CompareOrdinal(text, at, word, 0, word.Length) != 0) return false;
            at += word.Length;
            return true;
        }

        void SkipSpace()
        {
            while (at < text.Length && (text[at] == ' ' || text[at] == '\n' || text[at] == '\r' || text[at] == '\t')) at++;
        }

        char Next()
        {
            if (at == text.Length) throw Fault();
            return text[at++];
        }

        FormatException Fault() => new FormatException($"the text is not JSON, at character {at}");
    }
}
