using System;
using System.Security.Cryptography;
using System.Text;

namespace Loom
{
    /// <summary>Names and paths.</summary>
    public static class Names
    {
        /// <summary>The name that stands for a token's subject in paths.</summary>
        public static string OfSubject(string subject)
        {
            var looksHashed = subject.Length == 47 && subject.StartsWith("sub.", StringComparison.Ordinal);
            if (IsName(subject) && !looksHashed) return subject;
            using (var sha = SHA256.Create())
            {
                var hash = Convert.ToBase64String(sha.ComputeHash(Encoding.UTF8.GetBytes(subject)));
                return "sub." + hash.TrimEnd('=').Replace('+', '-').Replace('/', '_');
            }
        }

        /// <summary>The path of a child. A name that would lead anywhere else is refused.</summary>
        public static string ChildPath(string owner, string kind, string name)
        {
            if (!IsName(name)) throw new RefusedException("bad_request", $"\"{name}\" is not a name");
            return $"{owner.TrimEnd('/')}/{kind}:{name}";
        }

        internal static void CheckPath(string path)
        {
            var at = 0;
            while (TakeName(path, '/', ref at) && TakeName(path, ':', ref at))
                if (at == path.Length) return;
            if (path != "/") throw new RefusedException("bad_request", $"\"{path}\" is not a path");
        }

        static bool IsName(string text) => text.Length > 0 && NameLength(text, 0) == text.Length;

        static bool TakeName(string path, char mark, ref int at)
        {
            if (at == path.Length || path[at] != mark) return false;
            var length = NameLength(path, at + 1);
            at += 1 + length;
            return length > 0;
        }

        static int NameLength(string text, int start)
        {
            var end = start;
            while (end < text.Length && end - start < 64 && IsInNames(text[end])) end++;
            return end - start;
        }

        static bool IsInNames(char letter) =>
            letter < 128 && (char.IsLetterOrDigit(letter) || letter == '_' || letter == '.' || letter == '-');
    }
}
