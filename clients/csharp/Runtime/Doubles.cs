using System;
using System.Collections.Generic;
using System.Globalization;

namespace Loom
{
    /// <summary>Reads a JSON number as the nearest double. Mono's own parser is sometimes a step off.</summary>
    /// <remarks>
    /// It starts from an estimate, and steps to a neighbour for as long as the number lies beyond the midpoint between the
    /// two. Those comparisons are exact, in whole numbers of any size.
    /// </remarks>
    static class Doubles
    {
        const long InfinityBits = 0x7ffL << 52;
        /// <summary>So many digits, and the powers of ten up to the next, are exact in a double.</summary>
        const int ExactDigits = 15, ExactPower = 22;

        /// <summary>Throws <see cref="FormatException"/> if the text is no number, or too large for a double.</summary>
        public static double Parse(string text)
        {
            if (text[0] == '-') return -Parse(text.Substring(1));
            var parts = text.Split('e', 'E');
            var point = parts[0].IndexOf('.');
            var digits = (point < 0 ? parts[0] : parts[0].Remove(point, 1)).TrimStart('0');
            int written = 0;
            var style = NumberStyles.AllowLeadingSign;
            if (parts.Length > 2 || (parts.Length == 2 && !int.TryParse(parts[1], style, CultureInfo.InvariantCulture, out written)))
                throw new FormatException($"{text} is not a number");
            foreach (var digit in digits)
                if (digit < '0' || digit > '9') throw new FormatException($"{text} is not a number");
            // The number is `digits` times ten to this power.
            var power = (long)written - (point < 0 ? 0 : parts[0].Length - point - 1);
            if (digits.Length == 0 || power + digits.Length < -324) return 0;
            var bits = power + digits.Length > 309 ? InfinityBits : Nearest(digits, (int)power);
            if (bits == InfinityBits) throw new FormatException($"{text} is too large for a double");
            return BitConverter.Int64BitsToDouble(bits);
        }

        static long Nearest(string digits, int power)
        {
            var leading = Math.Min(digits.Length, 18);
            double estimate = long.Parse(digits.Substring(0, leading), CultureInfo.InvariantCulture);
            for (var left = power + digits.Length - leading; left != 0;)
            {
                var step = Math.Min(Math.Abs(left), ExactPower);
                var factor = 1.0;
                for (var count = 0; count < step; count++) factor *= 10;
                estimate = left > 0 ? estimate * factor : estimate / factor;
                left -= Math.Sign(left) * step;
            }
            var bits = BitConverter.DoubleToInt64Bits(estimate);
            if (digits.Length <= ExactDigits && Math.Abs(power) <= ExactPower) return bits;
            while (bits < InfinityBits && RoundsAbove(digits, power, bits)) bits++;
            while (bits > 0 && !RoundsAbove(digits, power, bits - 1)) bits--;
            return bits;
        }

        /// <summary>Whether the number is nearer to the double after this one. A tie goes to the even of the two.</summary>
        static bool RoundsAbove(string digits, int power, long bits)
        {
            var exponent = (int)(bits >> 52);
            var mantissa = (bits & ((1L << 52) - 1)) | (exponent > 0 ? 1L << 52 : 0);
            // The midpoint is `odd` times two to the power `twos`.
            var odd = 2 * mantissa + 1;
            var twos = Math.Max(exponent, 1) - 1076;
            var number = new List<uint>();
            foreach (var digit in digits) MultiplyAndAdd(number, 10, (uint)(digit - '0'));
            var midpoint = new List<uint> { (uint)(odd & uint.MaxValue) };
            if (odd >> 32 > 0) midpoint.Add((uint)(odd >> 32));
            Scale(power > 0 ? number : midpoint, 5, Math.Abs(power));
            Scale(power > twos ? number : midpoint, 2, Math.Abs(power - twos));
            if (number.Count != midpoint.Count) return number.Count > midpoint.Count;
            for (var index = number.Count - 1; index >= 0; index--)
                if (number[index] != midpoint[index]) return number[index] > midpoint[index];
            return bits % 2 == 1;
        }

        static void Scale(List<uint> whole, uint radix, int power)
        {
            while (power > 0)
            {
                var factor = 1u;
                for (; power > 0 && factor <= uint.MaxValue / radix; power--) factor *= radix;
                MultiplyAndAdd(whole, factor, 0);
            }
        }

        /// <summary>A whole number is its parts of 32 bits, the lowest first. The highest is never 0.</summary>
        static void MultiplyAndAdd(List<uint> whole, uint factor, uint addend)
        {
            ulong carry = addend;
            for (var index = 0; index < whole.Count; index++)
            {
                carry += (ulong)whole[index] * factor;
                whole[index] = (uint)(carry & uint.MaxValue);
                carry >>= 32;
            }
            if (carry > 0) whole.Add((uint)carry);
        }
    }
}
